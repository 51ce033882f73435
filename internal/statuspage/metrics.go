package statuspage

import (
	"context"
	"math"
	"net/http"
	"sync"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/novellastream/chunkpay/internal/config"
)

// nodeMetrics holds the metrics of one node, or nil if it did not answer.
type nodeMetrics map[string]*dto.MetricFamily

func scrapeNodes(ctx context.Context, client *http.Client, nodes []config.Node) []nodeMetrics {
	scrapes := make([]nodeMetrics, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { scrapes[index] = scrapeNode(ctx, client, node) })
	}
	group.Wait()
	return scrapes
}

func scrapeNode(ctx context.Context, client *http.Client, node config.Node) nodeMetrics {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.AdminAddress+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := client.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil
	}
	return families
}

// getValue returns the counter or gauge with the given name, whose only label
// has labelValue. It is 0 if the node has no such series.
func (m nodeMetrics) getValue(name, labelValue string) float64 {
	for _, metric := range m[name].GetMetric() {
		if labels := metric.GetLabel(); len(labels) == 0 || labels[0].GetValue() == labelValue {
			return metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return 0
}

func (m nodeMetrics) getBuckets(name string) []*dto.Bucket {
	for _, metric := range m[name].GetMetric() {
		return metric.GetHistogram().GetBucket()
	}
	return nil
}

// interval is two scrapes of the same nodes.
type interval struct{ before, after []nodeMetrics }

// sumIncrease adds up the increase of a counter over the nodes that answered
// both scrapes. A node whose counter was reset adds nothing.
func (i interval) sumIncrease(read func(nodeMetrics) float64) (sum float64) {
	for index, before := range i.before {
		if before != nil && i.after[index] != nil {
			sum += max(0, read(i.after[index])-read(before))
		}
	}
	return sum
}

// findQuantileBound returns the upper bound of the histogram bucket that holds
// the quantile of the interval's observations, or NaN if there are none.
func (i interval) findQuantileBound(name string, quantile float64) float64 {
	var buckets []*dto.Bucket
	for _, node := range i.after {
		if node != nil {
			buckets = node.getBuckets(name)
		}
	}
	countThrough := func(bucketIndex int) float64 {
		return i.sumIncrease(func(m nodeMetrics) float64 {
			if nodeBuckets := m.getBuckets(name); bucketIndex < len(nodeBuckets) {
				return float64(nodeBuckets[bucketIndex].GetCumulativeCount())
			}
			return 0
		})
	}
	for index, bucket := range buckets {
		if total := countThrough(len(buckets) - 1); total > 0 && countThrough(index) >= quantile*total {
			return bucket.GetUpperBound()
		}
	}
	return math.NaN()
}
