package playlist

import (
	"bytes"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// Encryption is how much of a segment a key can make a player decrypt. A greater value includes the lesser ones.
type Encryption int32

// The values of Encryption.
const (
	NoEncryption Encryption = iota
	// SampleEncryption is that of DRM. It is not harmless: ffmpeg ignores KEYFORMAT, and applies the IV even if the key does not load.
	SampleEncryption
	// SegmentEncryption is that of AES-128, and of any key that is not known to be less.
	SegmentEncryption
)

// drmKeyFormats are those for which no player applies a SAMPLE-AES key to whole segments.
var drmKeyFormats = []string{`"com.apple.streamingkeydelivery"`, `"com.microsoft.playready"`, `"urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed"`}

var keyLinePattern = regexp.MustCompile(`.*EXT-X-KEY.*`)

// FindDeclaredEncryption returns the greatest Encryption that a playlist or an MPD declares.
func FindDeclaredEncryption(data []byte) Encryption {
	if bytes.Contains(data, []byte("ContentProtection")) {
		return max(SampleEncryption, findKeyEncryption(string(data)))
	}
	return findKeyEncryption(string(data))
}

// FindAppliedEncryption returns the greatest Encryption that a result of Restriction.Apply makes a player apply to
// a byte range, or to media whose URL satisfies isSelected. ContentProtection does not count, since its IVs are in the media.
func FindAppliedEncryption(data []byte, isSelected func(*url.URL) bool) Encryption {
	document, err := parseHLS("", data, Environment{})
	if err != nil {
		return findKeyEncryption(string(data))
	}
	applied, current, lineCount := NoEncryption, NoEncryption, 0
	for _, reference := range document.References {
		for ; lineCount < reference.Line; lineCount++ {
			// With a KEYFORMAT, some players end only the key of that format.
			line := document.hls.lines[lineCount]
			if current = max(current, findKeyEncryption(line)); line == "#EXT-X-KEY:METHOD=NONE" {
				current = NoEncryption
			}
		}
		// Size omits the range of a preload hint.
		isRange := reference.Size != WholeFile || strings.Contains(document.hls.lines[reference.Line-1], "BYTERANGE")
		if reference.Role.IsMedia() && (isRange || isSelected(reference.URL)) {
			applied = max(applied, current)
		}
	}
	return applied
}

// findKeyEncryption returns the greatest Encryption of the keys whose IV text can set.
func findKeyEncryption(text string) (found Encryption) {
	if strings.Contains(text, "urn:mpeg:dash:sea") {
		return SegmentEncryption
	}
	for _, line := range keyLinePattern.FindAllString(text, -1) {
		found = max(found, classifyKeyLine(line))
	}
	return found
}

func classifyKeyLine(line string) Encryption {
	line = strings.TrimSpace(line)
	// Some players search the whole line for an attribute.
	if !tagPattern.MatchString(line) || strings.Count(line, "METHOD=") != 1 || strings.Count(line, "KEYFORMAT=") > 1 {
		return SegmentEncryption
	}
	_, attributeList, _ := strings.Cut(line, ":")
	values := map[string]string{}
	for _, match := range attributePattern.FindAllStringSubmatch(attributeList, -1) {
		values[match[1]] = match[2]
	}
	switch {
	case values["METHOD"] == "NONE":
		return NoEncryption
	case strings.HasPrefix(values["METHOD"], "SAMPLE-AES") && slices.Contains(drmKeyFormats, values["KEYFORMAT"]):
		return SampleEncryption
	}
	return SegmentEncryption
}
