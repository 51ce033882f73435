package harness

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/sleep"
)

const (
	// scrapeSeconds is the interval between scrapes of a gateway. A scrape costs the
	// gateway processor time, which counts in the key number.
	scrapeSeconds = 10
	scrapeTimeout = 2 * time.Second
)

// gatewaySample is what one scrape tells of a gateway.
type gatewaySample struct{ receivedFrameCount, connectionCount int64 }

// sampleGateways records the received frames and the connections of the gateways
// among processes, from their own metrics, for secondCount seconds from start.
func sampleGateways(ctx context.Context, recorder *measure.Recorder, settings *config.Cluster, processes map[int]config.Identity, start time.Time, secondCount int) error {
	tlsConfig, err := settings.LoadAdminTLS()
	if err != nil {
		return err
	}
	scraper := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	defer scraper.CloseIdleConnections()
	var gateways sync.WaitGroup
	for _, identity := range processes {
		for _, node := range settings.Gateways {
			if identity.Role == config.RoleGateway && identity.ID == node.ID {
				gateways.Go(func() {
					sampleGateway(ctx, recorder, scraper, identity.String(), node.AdminAddress, start, secondCount)
				})
			}
		}
	}
	gateways.Wait()
	return ctx.Err()
}

// sampleGateway counts a gateway that does not answer as having no connections.
// One that is killed loses the frames since its last sample.
func sampleGateway(ctx context.Context, recorder *measure.Recorder, scraper *http.Client, name, address string, start time.Time, secondCount int) {
	var previous *gatewaySample
	for second := 0; second < secondCount+scrapeSeconds; second += scrapeSeconds {
		boundary := start.Add(time.Duration(min(second, secondCount)) * time.Second)
		if sleep.Until(ctx, boundary) != nil {
			return
		}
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
	frames, viewers := findSeries(families["chunkpay_gateway_frames_total"], "received"), findSeries(families["chunkpay_gateway_viewers"], "")
	if frames == nil || viewers == nil {
		return gatewaySample{}, fmt.Errorf("the gateway at %s exports no count of frames or viewers", address)
	}
	return gatewaySample{int64(frames.GetCounter().GetValue()), int64(viewers.GetGauge().GetValue())}, nil
}

// findSeries returns the series of family that has no label or labelValue as its first, or nil.
func findSeries(family *dto.MetricFamily, labelValue string) *dto.Metric {
	for _, series := range family.GetMetric() {
		if labels := series.GetLabel(); len(labels) == 0 || labels[0].GetValue() == labelValue {
			return series
		}
	}
	return nil
}
