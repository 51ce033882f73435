package schedule

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/novellastream/chunkpay/internal/load/workload"
)

// sessionSampleCount is the number of sessions from which their mean length is estimated.
const sessionSampleCount = 10_000

// finishedSession is a session that began at position 0 and has ended.
type finishedSession struct {
	// lastRun is the time played since the last seek.
	length, position, lastRun workload.Seconds
}

func drawExponential(random *rand.Rand, mean workload.Seconds) workload.Seconds {
	return workload.Seconds(random.ExpFloat64()) * mean
}

func (s *Schedule) drawFinishedSession(random *rand.Rand) (session finishedSession) {
	titleDuration, limit := s.workload.Catalog.TitleDuration, drawExponential(random, s.workload.Viewers.MeanSession)
	for {
		remaining := min(limit-session.length, titleDuration-session.position)
		session.lastRun = remaining
		if rate := s.workload.Viewers.SeeksPerHour; rate > 0 {
			session.lastRun = min(remaining, drawExponential(random, workload.Seconds(3600/rate)))
		}
		session.length, session.position = session.length+session.lastRun, session.position+session.lastRun
		if session.lastRun == remaining {
			return session
		}
		session.position = workload.Seconds(random.Float64()) * titleDuration
	}
}

// addLinger draws each viewer's Linger, and adds the devices that are lingering at
// second 0. By Little's law, their number is the rate of orderly exits times the
// mean linger. It returns the viewers, the part of each, and the devices' actions.
func (s *Schedule) addLinger(viewers []Viewer, partOf []int32) ([]Viewer, []int32, []Action) {
	classes, initialCount := s.workload.UploadClasses, s.workload.Viewers.InitialCount
	if !slices.ContainsFunc(classes, func(class workload.UploadClass) bool { return class.MeanLinger > 0 }) {
		return viewers, partOf, nil
	}
	random := newRandom(s.workload.Seed, lingerStream)
	var totalLength workload.Seconds
	for range sessionSampleCount {
		totalLength += s.drawFinishedSession(random).length
	}
	exitRate := float64(initialCount) * (1 - s.workload.Viewers.AbruptExitFraction) * sessionSampleCount / float64(totalLength)
	var actions []Action
	for classIndex, class := range classes {
		for range int(math.Round(exitRate * class.Fraction * float64(class.MeanLinger))) {
			// A random initial viewer's title is a draw by popularity.
			index, sample, session := int32(len(viewers)), random.IntN(initialCount), s.drawFinishedSession(random)
			viewers = append(viewers, Viewer{Index: index, Title: viewers[sample].Title, Class: uint8(classIndex), Initial: true})
			partOf = append(partOf, partOf[sample])
			actions = append(actions,
				Action{Viewer: index, Kind: Linger, Position: uint32(session.position * workload.ChunksPerSecond), For: session.lastRun.Duration()},
				Action{Viewer: index, Kind: Leave})
		}
	}
	for index := range viewers {
		viewers[index].Linger = drawExponential(random, classes[viewers[index].Class].MeanLinger).Duration()
	}
	return viewers, partOf, actions
}
