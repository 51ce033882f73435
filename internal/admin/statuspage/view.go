package statuspage

import (
	"fmt"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/health"
)

const (
	// A plot's coordinates are those of its viewBox in page.html.
	plotWidth, plotHeight = 300, 40
	// maxPlotGap is the longest time between two samples that a line connects.
	maxPlotGap = 15 * time.Second
)

type sample struct {
	time       time.Time
	indicators []health.Indicator
}

// view is the data of page.html.
type view struct {
	// Report is nil before the first observation.
	Report     *health.Report
	ObserveErr error
	// AgeMillis lets page.js judge staleness without comparing two clocks.
	AgeMillis int64
	Tiles     []tile
}

type tile struct {
	health.Indicator
	// Path draws the indicator's history, from 0 to its highest value, whose text is Peak.
	Path, Peak string
}

func (p *Page) buildView() view {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	v := view{Report: p.report, ObserveErr: p.observeErr}
	if p.report != nil {
		v.AgeMillis = time.Since(p.report.Time.Round(0)).Milliseconds()
		for index := range p.history[0].indicators {
			v.Tiles = append(v.Tiles, buildTile(p.history, index))
		}
	}
	return v
}

func buildTile(history []sample, index int) tile {
	latest := history[len(history)-1]
	result, peak := tile{Indicator: latest.indicators[index]}, 0.0
	for _, s := range history {
		// A latency above the last bucket has that bucket's bound as its value.
		if indicator := s.indicators[index]; indicator.Value != nil && (*indicator.Value > peak || *indicator.Value == peak && strings.HasPrefix(indicator.Text, ">")) {
			peak, result.Peak = *indicator.Value, indicator.Text
		}
	}
	var path strings.Builder
	var previousTime time.Time
	for _, s := range history {
		value := s.indicators[index].Value
		if value == nil {
			previousTime = time.Time{}
			continue
		}
		x, y := plotWidth*(1-float64(latest.time.Sub(s.time))/float64(historyLength)), float64(plotHeight)
		if peak > 0 {
			y -= plotHeight * *value / peak
		}
		if s.time.Sub(previousTime) > maxPlotGap {
			fmt.Fprintf(&path, "M%.1f %.1f", x, y)
		}
		fmt.Fprintf(&path, "L%.1f %.1f", x, y)
		previousTime = s.time
	}
	result.Path = path.String()
	return result
}

type textPart struct {
	Text   string
	IsCode bool
}

// splitCode separates the commands in text, which are in backquotes.
func splitCode(text string) (parts []textPart) {
	for index, part := range strings.Split(text, "`") {
		parts = append(parts, textPart{part, index%2 == 1})
	}
	return parts
}
