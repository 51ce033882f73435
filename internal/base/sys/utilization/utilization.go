// Package utilization tells how full each resource of a host is.
package utilization

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// MetricName is a gauge from 0 to 1, with the label resource.
const MetricName = "chunkpay_utilization_ratio"

// minCPUInterval is the shortest time over which CPU use is averaged.
const minCPUInterval = 900 * time.Millisecond

type cpuSample struct {
	time    time.Time
	seconds float64
}

// Gatherer adds MetricName to the metrics of all processes that one role has on a host.
type Gatherer struct {
	Processes prometheus.Gatherer
	// CoreCount is the number of cores that the processes can use together.
	CoreCount int
	// DataDirectory is empty if the role needs no disk.
	DataDirectory string

	mutex sync.Mutex
	// older is at least minCPUInterval before newer. Either may be zero.
	older, newer cpuSample
}

// Gather implements prometheus.Gatherer. CPU use is the mean since an earlier call.
func (g *Gatherer) Gather() ([]*dto.MetricFamily, error) {
	families, err := g.Processes.Gather()
	sums := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			sums[family.GetName()] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	ratios := &dto.MetricFamily{Name: new(MetricName), Help: new("Share of a resource of the host that is in use."), Type: dto.MetricType_GAUGE.Enum()}
	addRatio := func(resource string, used, capacity float64) {
		if capacity > 0 && used >= 0 {
			ratios.Metric = append(ratios.Metric, &dto.Metric{
				Label: []*dto.LabelPair{{Name: new("resource"), Value: &resource}}, Gauge: &dto.Gauge{Value: new(min(used/capacity, 1))},
			})
		}
	}
	addRatio("connections", sums["chunkpay_gateway_connections"], sums["chunkpay_gateway_connection_limit"])
	usedSeconds, elapsed := g.measureCPU(cpuSample{time.Now(), sums["process_cpu_seconds_total"]})
	addRatio("cpu", usedSeconds, elapsed.Seconds()*float64(g.CoreCount))
	if g.DataDirectory != "" {
		usedBytes, diskBytes := readDiskUsage(g.DataDirectory)
		addRatio("disk", usedBytes, diskBytes)
	}
	if addRatio("memory", sums["process_resident_memory_bytes"], readMemoryLimit()); len(ratios.Metric) > 0 {
		families = append(families, ratios)
	}
	return families, err
}

// measureCPU returns an elapsed time of 0 if no earlier sample is old enough.
func (g *Gatherer) measureCPU(current cpuSample) (usedSeconds float64, elapsed time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if current.time.Sub(g.newer.time) >= minCPUInterval {
		g.older, g.newer = g.newer, current
	}
	if g.older.time.IsZero() {
		return 0, 0
	}
	return current.seconds - g.older.seconds, current.time.Sub(g.older.time)
}
