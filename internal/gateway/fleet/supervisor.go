package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/base/sys/utilization"
	"github.com/novellastream/chunkpay/internal/gateway/acceptors"
	"github.com/novellastream/chunkpay/internal/gateway/freezes"
	"github.com/novellastream/chunkpay/internal/gateway/hoststate"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
)

// supervisor answers the monitoring requests of a host for all of its workers.
type supervisor struct {
	workers  []*worker
	registry *prometheus.Registry
}

func superviseWorkers(ctx context.Context, options Options, state *hoststate.Store, listener *net.TCPListener, adminListener net.Listener, logger *slog.Logger) error {
	logger.Info("starting gateway processes", "count", options.ProcessCount, "address", options.Listen, "admin_address", adminListener.Addr())
	// Further threads would only add wake-ups.
	coreCount := runtime.GOMAXPROCS(1)
	acceptorGroup, err := acceptors.NewGroup(listener, options.ProcessCount)
	if err != nil {
		return err
	}
	defer acceptorGroup.Close()
	s := &supervisor{registry: prometheus.NewRegistry()}
	group, ctx := errgroup.WithContext(ctx)
	// The workers outlive ctx until they have accepted every established connection.
	working, stopWorkers := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		defer stopWorkers()
		<-ctx.Done()
		return acceptorGroup.StopListening()
	})
	frozenLists := freezes.NewTable(options.Cluster.ShardCount)
	for index := range options.ProcessCount {
		w := &worker{command: options.WorkerCommand, acceptors: acceptorGroup, index: index, frozenLists: frozenLists, logger: logger}
		s.workers = append(s.workers, w)
		group.Go(func() error { return w.supervise(working) })
	}
	s.registerMetrics()
	mux := http.NewServeMux()
	metrics := &utilization.Gatherer{Processes: prometheus.GathererFunc(s.gatherMetrics), CoreCount: min(coreCount, options.ProcessCount)}
	httpserver.AddMonitoringRoutes(mux, metrics, s.checkReadiness)
	mux.HandleFunc("POST "+registry.OrderPath, state.ServeOrder)
	// Monitoring outlives ctx, so that it shows the drain.
	monitoring, stopMonitoring := context.WithCancel(context.WithoutCancel(ctx))
	served := make(chan error, 1)
	go func() { served <- httpserver.Serve(monitoring, adminListener, mux) }()
	err = group.Wait()
	stopMonitoring()
	return errors.Join(err, <-served)
}

func (s *supervisor) registerMetrics() {
	s.registry.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "chunkpay_gateway_expected_processes", Help: "Gateway processes that this host should run."},
			func() float64 { return float64(len(s.workers)) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "chunkpay_gateway_process_restarts_total", Help: "Restarts of crashed or hung gateway processes."},
			func() (count float64) {
				for _, w := range s.workers {
					count += float64(w.restartCount.Load())
				}
				return count
			}),
	)
}

type workerAnswer struct {
	text string
	err  error
}

// queryWorkers returns the answer of each worker to a request for path.
func (s *supervisor) queryWorkers(path string) []workerAnswer {
	answers := make([]workerAnswer, len(s.workers))
	var requests sync.WaitGroup
	for index, w := range s.workers {
		if address := w.adminAddress.Load(); address == nil {
			answers[index].err = errors.New("it is not running")
		} else {
			requests.Go(func() { answers[index].text, answers[index].err = fetchText(context.Background(), *address, path) })
		}
	}
	requests.Wait()
	return answers
}

func (s *supervisor) checkReadiness() (string, error) {
	for index, answer := range s.queryWorkers("/readyz") {
		if answer.err != nil {
			return "", fmt.Errorf("process %d of %d is not ready: %w", index+1, len(s.workers), answer.err)
		}
	}
	return fmt.Sprintf("ok: %d processes are ready", len(s.workers)), nil
}

// gatherMetrics returns the supervisor's metrics, and those of each worker that
// answers, with the label process.
func (s *supervisor) gatherMetrics() ([]*dto.MetricFamily, error) {
	own, err := s.registry.Gather()
	merged := map[string]*dto.MetricFamily{}
	for _, family := range own {
		merged[family.GetName()] = family
	}
	for index, answer := range s.queryWorkers("/metrics") {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, parseErr := parser.TextToMetricFamilies(strings.NewReader(answer.text))
		if answer.err != nil || parseErr != nil {
			continue
		}
		label := &dto.LabelPair{Name: new("process"), Value: new(strconv.Itoa(index + 1))}
		for name, family := range families {
			for _, metric := range family.Metric {
				metric.Label = append(metric.Label, label)
			}
			if previous := merged[name]; previous != nil {
				family.Metric = append(previous.Metric, family.Metric...)
			}
			merged[name] = family
		}
	}
	return slices.SortedFunc(maps.Values(merged), func(a, b *dto.MetricFamily) int { return cmp.Compare(a.GetName(), b.GetName()) }), err
}
