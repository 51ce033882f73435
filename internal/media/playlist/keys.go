package playlist

import (
	"bytes"
	"net/url"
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

// HasSegmentKeyFor is HasSegmentKey for a result of Restriction.Apply, in which all players find the
// same lines. It ignores a key that applies only to media whose URL fails isSelected.
func HasSegmentKeyFor(data []byte, isSelected func(*url.URL) bool) bool {
	document, err := parseHLS("", data, Environment{})
	if err != nil {
		return HasSegmentKey(data)
	}
	hasKey, lineCount := false, 0
	for _, reference := range document.References {
		for ; lineCount < reference.Line; lineCount++ {
			// With a KEYFORMAT, some players end only the key of that format.
			line := document.hls.lines[lineCount]
			hasKey = line != "#EXT-X-KEY:METHOD=NONE" && (hasKey || HasSegmentKey([]byte(line)))
		}
		if hasKey && reference.Role.IsMedia() && isSelected(reference.URL) {
			return true
		}
	}
	return false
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
