package playlist

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// Players accept more time values than the schema does. A play time only schedules a chunk,
// so a value is refused only if the list of files depends on it.

const (
	// maxNumber fits an int64.
	maxNumber = 9e18
	// maxDurationSeconds exceeds a time since the Unix epoch, and fits a time.Duration twice.
	maxDurationSeconds = 4e9
)

// readNumber returns an attribute that is at least minimum, or defaultValue if it is absent or empty.
func (p *mpdParser) readNumber(elements inheritance, name string, minimum, defaultValue float64) float64 {
	text, _ := elements.findAttribute(name)
	if text == "" {
		return defaultValue
	}
	value, err := strconv.ParseFloat(text, 64)
	if isInRange := value >= minimum && value <= maxNumber; err != nil || !isInRange {
		p.fail(elements[len(elements)-1], "%s=%q is not a number from %g to %g", name, text, minimum, maxNumber)
		return defaultValue
	}
	return value
}

// readInteger is like readNumber, but is exact above 2^53 and drops a fraction.
func (p *mpdParser) readInteger(elements inheritance, name string, minimum, defaultValue int64) int64 {
	text, _ := elements.findAttribute(name)
	if text == "" {
		return defaultValue
	}
	if value, err := strconv.ParseInt(text, 10, 64); err == nil && value >= minimum {
		return value
	}
	return int64(p.readNumber(elements, name, float64(minimum), 1))
}

var (
	durationPattern = regexp.MustCompile(strings.ReplaceAll(`^P(?:#Y)?(?:#M)?(?:#D)?(?:T(?:#H)?(?:#M)?(?:#S)?)?$`, "#", `((?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)`))
	// durationUnits holds the seconds in each group of durationPattern.
	durationUnits = []float64{365 * 86400, 30 * 86400, 86400, 3600, 60, 1}
)

// readDuration returns an xs:duration attribute, or -1 if it is absent, negative or invalid.
func readDuration(owner *element, name string) time.Duration {
	groups := durationPattern.FindStringSubmatch(strings.ReplaceAll(owner.getAttribute(name), ",", "."))
	if groups == nil {
		return -1
	}
	var seconds float64
	for index, group := range groups[1:] {
		count, _ := strconv.ParseFloat(group, 64) // An absent group is 0.
		seconds += count * durationUnits[index]
	}
	return roundSeconds(min(seconds, maxDurationSeconds))
}

// clampPlayTime returns the nearest play time that a manifest can hold.
func clampPlayTime(seconds float64) time.Duration {
	return roundSeconds(min(max(seconds, 0), manifest.MaxPlayTime.Seconds()))
}
