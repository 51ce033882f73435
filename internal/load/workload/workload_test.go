package workload

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestLoadFindsReferenceWorkloadsByName(t *testing.T) {
	names := ListReferenceNames()
	if len(names) == 0 {
		t.Fatal("no workload is embedded")
	}
	for _, name := range append(names, "finale") {
		if loaded, err := Load(name); err != nil || loaded.Name != strings.TrimSuffix(name, ".json") {
			t.Errorf("Load(%q) = (%+v, %v), expected the workload of that name", name, loaded, err)
		}
	}
	if _, err := Load("absent.json"); err == nil || !strings.Contains(err.Error(), "finale.json") {
		t.Errorf("Load of an absent file returned %v, expected a list of the reference workloads", err)
	}
}

func TestLoadPrefersFileToReferenceWorkload(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile(filepath.Join(".", "churn.json"), []byte(readReference("finale")), 0o600); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load("churn.json"); err != nil || loaded.Name != "finale" {
		t.Errorf("Load = (%+v, %v), expected the contents of the file", loaded, err)
	}
}

func TestParseAcceptsEquivalentSpellings(t *testing.T) {
	finale := readReference("finale")
	expected, err := Parse(strings.NewReader(finale))
	if err != nil {
		t.Fatal(err)
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(finale)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"byte order mark": "\ufeff" + finale,
		"UTF-16":          utf16,
		"CRLF":            strings.ReplaceAll(finale, "\n", "\r\n"),
	} {
		if parsed, err := Parse(strings.NewReader(text)); err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("%s: Parse = (%+v, %v), expected %+v", name, parsed, err, expected)
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for _, testCase := range []struct{ original, replacement, expectedText string }{
		{`"seeks_per_hour"`, `"seeks"`, `unknown field "seeks"`},
		{`"duration_s": 180`, `"duration_s": "180"`, "line 5: duration_s is a JSON string"},
		{`"duration_s": 180`, `"duration_s": 0`, "duration_s is 0"},
		{`"seed": 1,`, `"seed": 1`, "line 5"},
		{`"abrupt_exit_fraction": 0.25`, `"abrupt_exit_fraction": 25`, "viewers.abrupt_exit_fraction is 25"},
		{`"fraction": 0.35`, `"fraction": 0.45`, "upload_classes sum to 1.1"},
		{`"ring_size": 5`, `"ring_size": 1`, "cheaters.ring_size is 1"},
		{`"replay": 0.001`, `"replay": 1.0, "ring": 0.5`, `line 15: field "ring" is repeated`},
		{`"zipf_exponent": 1.0`, `"zipf_exponent": null`, `line 6: field "zipf_exponent" is null`},
		{`"replay": 0.001, "double_spend": 0.001`, `"replay": 1.0, "double_spend": 0.5`, "cheaters sum to 1.504"},
		{`"type": "join"`, `"type": "arrive"`, `events[0].type is "arrive"`},
		{`"type": "leave"`, `"type": "disconnect"`, `events[1].over_s does not apply`},
		{`"type": "leave", "count": 1000000, "over_s": 30`, `"type": "fault", "action": "kill"`, `events[1].target is ""`},
		{`"type": "join"`, `"type": "switch"`, `events[0].title does not apply to type "switch"`},
		{`"type": "leave", "count": 1000000`, `"type": "switch"`, "events[1].count is 0"},
		{`"type": "leave"`, `"type": "switch", "for_s": 1`, `events[1].for_s does not apply to type "switch"`},
		{`"at_s": 140`, `"at_s": 181`, "events[1].at_s is 181"},
		{"  ]\n}", "  ]\n}{}", "data follows"},
		{"  ]\n}", "", "input ends"},
	} {
		text := strings.Replace(readReference("finale"), testCase.original, testCase.replacement, 1)
		if _, err := Parse(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), testCase.expectedText) {
			t.Errorf("with %s, Parse returned %v, expected %q", testCase.replacement, err, testCase.expectedText)
		}
	}
}

func TestScale(t *testing.T) {
	finale, err := Load("finale")
	if err != nil {
		t.Fatal(err)
	}
	for factor, expected := range map[float64][4]int{0.01: {20000, 100, 3000, 10000}, 1e-9: {1, 1, 1, 1}} {
		scaled, err := finale.Scale(factor)
		if err != nil {
			t.Fatal(err)
		}
		counts := [4]int{scaled.Viewers.InitialCount, scaled.Catalog.TitleCount, scaled.Events[0].Count, scaled.Events[1].Count}
		if counts != expected || scaled.Duration != finale.Duration || scaled.Cheaters != finale.Cheaters {
			t.Errorf("Scale(%v) = %+v, expected counts %v and nothing else changed", factor, scaled, expected)
		}
	}
	for _, factor := range []float64{0, -1, math.NaN(), math.Inf(1), 1e30} {
		if _, err := finale.Scale(factor); err == nil {
			t.Errorf("Scale(%v) succeeded, expected an error", factor)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(readReference("finale"))
	f.Add(readReference("internet"))
	f.Add(readReference("ten-browsers"))
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := Parse(strings.NewReader(text)); err == nil {
			if _, err := parsed.Scale(1); err != nil {
				t.Errorf("a parsed workload is invalid at scale 1: %v", err)
			}
		}
	})
}
