package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/load/measure"
)

// WriteFile writes the report as indented JSON, but for the measurements, which
// are most of its size and take one line.
func (r *Report) WriteFile(path string) error {
	figures := *r
	figures.Measurements = nil
	head, headError := json.MarshalIndent(&figures, "", "  ")
	tail, tailError := json.Marshal(r.Measurements)
	if err := errors.Join(headError, tailError); err != nil {
		return err
	}
	data := fmt.Appendf(bytes.TrimSuffix(head, []byte("\n}")), ",\n  \"measurements\": %s\n}\n", tail)
	return durable.WriteOutput(path, data, 0o644)
}

// ReadFile reads a report that WriteFile wrote.
func ReadFile(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(Report)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("report %s: %w", path, err)
	}
	if r.Version != Version {
		return nil, fmt.Errorf("report %s has version %d, expected %d", path, r.Version, Version)
	}
	if r.Measurements == nil {
		return nil, fmt.Errorf("report %s has no measurements", path)
	}
	return r, nil
}

// Merge combines the reports of the workers and service hosts of one run. It
// refuses reports of different runs, and a worker or node that is covered twice.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	run := Run{StartedAt: reports[0].Run.StartedAt, NodeCount: reports[0].Run.NodeCount}
	measurements := new(measure.Measurements)
	for index, r := range reports {
		if err := run.addHosts(r.Run); err != nil {
			return nil, fmt.Errorf("report %d of %d: %w", index+1, len(reports), err)
		}
		if count, expected := len(r.Measurements.Seconds), len(reports[0].Measurements.Seconds); count != expected {
			return nil, fmt.Errorf("report %d of %d covers %d seconds, expected %d", index+1, len(reports), count, expected)
		}
		measurements.Merge(r.Measurements)
	}
	slices.Sort(run.WorkerIndexes)
	return Build(run, measurements), nil
}

func (r *Run) addHosts(other Run) error {
	if !other.StartedAt.Equal(r.StartedAt) {
		return fmt.Errorf("started_at is %v, expected %v", other.StartedAt, r.StartedAt)
	}
	if r.Workload == nil {
		r.Driver, r.Workload, r.Scale, r.WorkerCount = other.Driver, other.Workload, other.Scale, other.WorkerCount
	}
	if other.Workload != nil && (other.Driver != r.Driver || other.WorkerCount != r.WorkerCount || !reflect.DeepEqual(other.Workload, r.Workload)) {
		return fmt.Errorf("driver, workload, seed, scale or worker count differs from the earlier reports: this one has driver %v, scale %v and %d workers, and those have %v, %v and %d",
			other.Driver, other.Scale, other.WorkerCount, r.Driver, r.Scale, r.WorkerCount)
	}
	return errors.Join(
		appendDistinct("worker", &r.WorkerIndexes, other.WorkerIndexes),
		appendDistinct("node", &r.ServiceNodes, other.ServiceNodes),
	)
}

func appendDistinct[Value comparable](name string, list *[]Value, values []Value) error {
	for _, value := range values {
		if slices.Contains(*list, value) {
			return fmt.Errorf("%s %v is covered twice", name, value)
		}
		*list = append(*list, value)
	}
	return nil
}
