package playlist

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// drmKeyFormats are those for which no player applies a SAMPLE-AES key to whole segments.
var drmKeyFormats = []string{`"com.apple.streamingkeydelivery"`, `"com.microsoft.playready"`, `"urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed"`}

var keyLinePattern = regexp.MustCompile(`.*EXT-X-KEY.*`)

// HasSegmentKey reports whether a playlist or an MPD could make a player decrypt whole segments, as with AES-128.
// web/src/keys.ts has the same rule.
func HasSegmentKey(data []byte) bool {
	return bytes.Contains(data, []byte("urn:mpeg:dash:sea")) || slices.ContainsFunc(keyLinePattern.FindAllString(string(data), -1), isSegmentKey)
}

func isSegmentKey(line string) bool {
	line = strings.TrimSpace(line)
	// Some players search the whole line for an attribute.
	if !tagPattern.MatchString(line) || strings.Count(line, "METHOD=") != 1 || strings.Count(line, "KEYFORMAT=") > 1 {
		return true
	}
	_, attributeList, _ := strings.Cut(line, ":")
	values := map[string]string{}
	for _, match := range attributePattern.FindAllStringSubmatch(attributeList, -1) {
		values[match[1]] = match[2]
	}
	isDRM := strings.HasPrefix(values["METHOD"], "SAMPLE-AES") && slices.Contains(drmKeyFormats, values["KEYFORMAT"])
	return values["METHOD"] != "NONE" && !isDRM
}
