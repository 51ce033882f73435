package harness

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/measure"
)

const (
	// scrapeSeconds is the interval between scrapes of a gateway. A scrape costs the
	// gateway processor time, which counts in the key number.
	scrapeSeconds = 10
	scrapeTimeout = 2 * time.Second
)

// iterateSampleTimes waits for and yields start, each intervalSeconds after it, and the end of
// secondCount seconds. It stops early if ctx ends.
func iterateSampleTimes(ctx context.Context, start time.Time, secondCount, intervalSeconds int) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for second := 0; second < secondCount+intervalSeconds; second += intervalSeconds {
			boundary := start.Add(time.Duration(min(second, secondCount)) * time.Second)
			if sleep.Until(ctx, boundary) != nil || !yield(boundary) {
				return
			}
		}
	}
}

// gatewaySample is what one scrape tells of a gateway.
type gatewaySample struct{ receivedFrameCount, connectionCount int64 }

// sampleGateways records the received frames and the connections of the gateways
// among processes, from their own metrics, for secondCount seconds from start.
func sampleGateways(ctx context.Context, recorder *measure.Recorder, settings *config.Cluster, processes map[int]config.Identity, start time.Time, secondCount int) error {
	tlsConfig, err := settings.LoadAdminTLS()
	if err != nil {
		return err
	}
	var gateways sync.WaitGroup
	for _, identity := range listDistinctNodes(processes) {
		if node, err := settings.FindNode(identity); err == nil && identity.Role == config.RoleGateway {
			gateways.Go(func() {
				// The pool's certificate has only its internal name.
				nodeTLS := tlsConfig.Clone()
				nodeTLS.ServerName = identity.FormatServerName()
				scraper := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: nodeTLS}}
				defer scraper.CloseIdleConnections()
				sampleGateway(ctx, recorder, scraper, getNodeName(identity), node.AdminAddress, start, secondCount)
			})
		}
	}
	gateways.Wait()
	return ctx.Err()
}

// sampleGateway counts a gateway that does not answer as having no connections.
// One that is killed loses the frames since its last sample.
func sampleGateway(ctx context.Context, recorder *measure.Recorder, scraper *http.Client, name, address string, start time.Time, secondCount int) {
	var previous *gatewaySample
	for boundary := range iterateSampleTimes(ctx, start, secondCount, scrapeSeconds) {
		current, err := scrapeGateway(ctx, scraper, address)
		if err != nil {
			continue
		}
		recorder.Merge(&measure.Measurements{GatewayConnections: map[string]int64{name: current.connectionCount}})
		if previous != nil {
			frameCount := current.receivedFrameCount
			if frameCount >= previous.receivedFrameCount { // Otherwise the gateway has restarted.
				frameCount -= previous.receivedFrameCount
			}
			recorder.AddCountAt(boundary.Add(-time.Second), measure.GatewayFrames, frameCount)
		}
		previous = &current
	}
}

func scrapeGateway(ctx context.Context, scraper *http.Client, address string) (gatewaySample, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics", nil)
	if err != nil {
		return gatewaySample{}, err
	}
	response, err := scraper.Do(request)
	if err != nil {
		return gatewaySample{}, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return gatewaySample{}, err
	}
	frames, viewers := families["chunkpay_gateway_frames_total"], families["chunkpay_gateway_viewers"]
	if frames == nil || viewers == nil {
		return gatewaySample{}, fmt.Errorf("the gateway at %s exports no count of frames or viewers", address)
	}
	// A gateway with several processes has a series for each.
	var sample gatewaySample
	for _, series := range frames.GetMetric() {
		if slices.ContainsFunc(series.GetLabel(), func(label *dto.LabelPair) bool { return label.GetValue() == "received" }) {
			sample.receivedFrameCount += int64(series.GetCounter().GetValue())
		}
	}
	for _, series := range viewers.GetMetric() {
		sample.connectionCount += int64(series.GetGauge().GetValue())
	}
	return sample, nil
}
