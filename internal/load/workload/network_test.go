package workload

import (
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/workloads"
)

func readReference(name string) string {
	return string(testutil.Must(workloads.Files.ReadFile(name + ".json")))
}

func TestParseNamesTheCauseInANetwork(t *testing.T) {
	for _, testCase := range []struct{ name, original, replacement, expectedText string }{
		{"internet", `"open": 0.05`, `"open": 0.15`, "network.nat_fractions sum to 1.1"},
		{"internet", `"open": 0.05`, `"full_cone": 0.05`, `unknown field "full_cone"`},
		{"internet", `"ipv6_fraction": 0.5`, `"ipv6_fraction": 50`, "network.ipv6_fraction is 50"},
		{"internet", `[0.27, 0.26,`, `[0.63, -0.1,`, "a fraction of network.isp_fractions is -0.1"},
		{"internet", `[0.27, 0.26,`, `[null, 0.53,`, `field "isp_fractions" is null`},
		{"internet", `[0.22, 0.24,`, `[0.24,`, "network.region_fractions sum to 0.78"},
		{"internet", `"other_isp": 8`, `"other_isp": -8`, "network.core_rtt_ms.other_isp is -8"},
		{"internet", `"queue_ms": 50,`, ``, "network.queue_ms is 0"},
		{"internet", `"loss_fraction": 0.002`, `"loss_fraction": 2`, "network.access_classes[3].loss_fraction is 2"},
		{"internet", `"fraction": 0.58, "rtt_ms"`, `"fraction": 0.5, "rtt_ms"`, "network.access_classes sum to 0.92"},
		{"internet", `"upload_mbit_s": 3,`, `"upload_mbit_s": 0.001,`, "upload_classes[1].upload_mbit_s is 0.001"},
		{"internet", `"download_mbit_s": 10}`, `"download_mbit_s": 4}`, "renditions[2].download_mbit_s is 4, expected 4.5 to"},
		{"internet", `"mbit_s": 2.5,`, `"mbit_s": 1,`, "renditions[4].mbit_s is 1, which repeats renditions[3]"},
		{"internet", `"fraction": 0.15, "mbit_s"`, `"fraction": 0.25, "mbit_s"`, "renditions sum to 1.1"},
		{"internet", `"switches_per_hour": 5`, `"switches_per_hour": 500`, "viewers.switches_per_hour is 500"},
		{"finale", `"seeks_per_hour"`, `"switches_per_hour"`, "needs at least 2 renditions"},
		{"ten-browsers", `"nat": "cone"`, `"nat": "home"`, `network.sites[8].nat is "home"`},
		{"ten-browsers", `{"mbit_s": 2.5}, `, ``, "network.sites[1].mbit_s is 2.5, expected the mbit_s of one of"},
		{"ten-browsers", `"queue_ms"`, `"ipv6_fraction": 1, "queue_ms"`, "ipv6_fraction does not apply with network.sites"},
		{"ten-browsers", `{"mbit_s": 1}`, `{"mbit_s": 1, "fraction": 1}`, "renditions[3].fraction does not apply"},
	} {
		text := strings.Replace(readReference(testCase.name), testCase.original, testCase.replacement, 1)
		if _, err := Parse(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
			t.Errorf("%s with %s: Parse returned %v, expected %q", testCase.name, testCase.replacement, err, testCase.expectedText)
		}
	}
}

// A worker sends the workload to its generators as JSON, and a report contains it.
func TestNetworkSurvivesEncoding(t *testing.T) {
	for _, name := range []string{"internet", "ten-browsers"} {
		source := testutil.Must(Load(name))
		parsed, err := Parse(strings.NewReader(string(testutil.Must(json.Marshal(source)))))
		if err != nil || !reflect.DeepEqual(parsed, source) {
			t.Errorf("%s: Parse = (%+v, %v), expected %+v", name, parsed, err, source)
		}
	}
}

func TestComputeMeanMbps(t *testing.T) {
	for name, expected := range map[string]float64{"finale": 8.388608, "internet": 7.8, "ten-browsers": 5.25} {
		if mean := testutil.Must(Load(name)).ComputeMeanMbps(); math.Abs(mean-expected) > 1e-9 {
			t.Errorf("%s has a mean of %v Mbit/s, expected %v", name, mean, expected)
		}
	}
}
