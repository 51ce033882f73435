package history

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/test/planted"
)

var registerDurationFlag = flag.Duration("register-duration", 0, "run each cluster of TestRegistersHoldUnderFaults for at least this long")

// steppedClock is no bug. It adds to the wall clock of a node the offset in a file of its cluster directory.
var steppedClock = []planted.Bug{
	{File: "rpc/clusterclock/clock.go", Original: `"slices"`, Replacement: `"os"; "slices"`},
	{File: "rpc/clusterclock/clock.go", Original: "readLocal = time.Now", Replacement: `
		var offset atomic.Int64
		path := os.Args[slices.Index(os.Args, "--dir")+1] + "/clock-" + os.Args[1] + "-" + os.Args[slices.Index(os.Args, "--id")+1]
		loadOffset := func() {
			text, _ := os.ReadFile(path)
			if value, err := time.ParseDuration(string(text)); err == nil {
				offset.Store(int64(value))
			}
		}
		loadOffset()
		go func() {
			for range time.Tick(50 * time.Millisecond) {
				loadOffset()
			}
		}()
		readLocal = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }`},
}

// registerBugs pairs each bug with the rule that it breaks, and the faults that expose it.
var registerBugs = []struct {
	planted.Bug
	rule   Rule
	faults []string
}{
	{planted.Bug{
		Name: "price is acknowledged by shard 0 alone", File: "broker/settings/replace.go",
		Original: "if stored.PendingRevision <= request.Revision {", Replacement: "if true {",
	}, RulePrice, []string{"halves"}},
	{planted.Bug{
		Name: "leader uses the settings that it has polled", File: "broker/settings/copies.go",
		Original: "!local.isEmpty {\n\t\treturn local.settings", Replacement: "false {\n\t\treturn local.settings",
	}, RulePrice, []string{"halves"}},
	{planted.Bug{
		Name: "digest ignores the end of a freeze", File: "ledger/frozen.go",
		Original: "subtle.XORBytes(f.digest[:], f.digest[:], hash[:])", Replacement: "if isFrozen { subtle.XORBytes(f.digest[:], f.digest[:], hash[:]) }",
	}, RuleFreeze, []string{"pause"}},
	{planted.Bug{
		Name: "failed read empties the list", File: "gateway/freezes/poller.go",
		Original: "return nil, nil, false", Replacement: "return nil, nil, reply.Digest == nil",
	}, RuleFreeze, []string{"halves", "pause"}},
	{planted.Bug{
		Name: "logins expire by the local clock", File: "gateway/login.go",
		Original: "verifier.ReadClock = clock.Now", Replacement: "verifier.ReadClock = clock.ReadLocal",
	}, RuleLogin, []string{"clock-step"}},
}

func runRegisters(t *testing.T, executable string, brokerCount int, options Options) (*RegisterHistory, []Violation) {
	t.Logf("seed %d", options.Seed)
	clusterOptions := NewClusterOptions(3, brokerCount)
	clusterOptions.Executable, clusterOptions.ProcessesPerGateway = executable, 2
	running := clustertest.Start(t, clusterOptions)
	options.Logf = t.Logf
	history, err := RunRegisters(t.Context(), running, RegisterOptions{options, func(node config.Identity, offset time.Duration) error {
		return os.WriteFile(filepath.Join(running.Config.Directory, fmt.Sprint("clock-", node.Role, "-", node.ID)), []byte(offset.String()), 0o600)
	}})
	testutil.RequireNoError(t, err)
	t.Logf("checked %d registers: %v", len(history.Registers), history.Counts)
	return history, CheckRegisters(history)
}

func TestRegistersHoldUnderFaults(t *testing.T) {
	t.Parallel()
	executable := planted.BuildExecutable(t, steppedClock...)
	for brokerCount, faults := range map[int][]string{3: {"clock-step", "stale-leader", "pause-gateway"}, 5: {"halves", "clock-step", "pause"}} {
		t.Run(fmt.Sprint(brokerCount, " brokers"), func(t *testing.T) {
			t.Parallel()
			if *registerDurationFlag > 0 {
				faults = ListRegisterFaults()
			}
			history, violations := runRegisters(t, executable, brokerCount, Options{Seed: *seedFlag, Faults: faults, Duration: *registerDurationFlag})
			for _, violation := range violations[:min(len(violations), 20)] {
				t.Errorf("violation of %v", violation)
			}
			// A history without these would pass whatever the cluster did.
			for _, outcome := range []string{"price ok", "quote ok", "open ok", "freeze ok", "welcome", "login decided"} {
				if history.Counts[outcome] == 0 {
					t.Errorf("the history has no outcome %q", outcome)
				}
			}
		})
	}
}

func TestPlantedBugsAreCaughtByRegisters(t *testing.T) {
	for _, bug := range registerBugs {
		t.Run(bug.Name, func(t *testing.T) {
			bugs := append(slices.Clone(steppedClock), bug.Bug)
			if planted.WriteOverlay(t, bugs...); *plantedFlag == 0 {
				t.Skip("the bug matches the source; run it with -planted 5")
			}
			t.Parallel()
			executable := planted.BuildExecutable(t, bugs...)
			for seed := uint64(1); seed <= *plantedFlag; seed++ {
				_, violations := runRegisters(t, executable, 4, Options{Seed: seed, Faults: bug.faults, Duration: 8 * time.Second})
				if index := slices.IndexFunc(violations, func(v Violation) bool { return v.Rule == bug.rule }); index >= 0 {
					t.Logf("seed %d has %d violations, among them %v", seed, len(violations), violations[index])
					return
				}
			}
			t.Errorf("%d seeds did not catch the bug", *plantedFlag)
		})
	}
}

func TestRegisterCheckAcceptsOnlyLinearizableAccesses(t *testing.T) {
	initial := Access{IsWrite: true, Value: 1}
	acknowledged, unknown := Access{IsWrite: true, Value: 2, Call: 10, Return: 20}, Access{IsWrite: true, Value: 2, Call: 10, Return: neverReturned}
	buildRead := func(value uint32, callTime time.Duration) Access {
		return Access{Value: value, Call: callTime, Return: callTime + 1}
	}
	for name, testCase := range map[string]struct {
		accesses []Access
		isValid  bool
	}{
		"both values during a write":      {[]Access{acknowledged, buildRead(1, 12), buildRead(2, 15)}, true},
		"unknown write without an effect": {[]Access{unknown, buildRead(1, 50)}, true},
		"unknown write with a late one":   {[]Access{unknown, buildRead(1, 50), buildRead(2, 60)}, true},
		"replaced value":                  {[]Access{acknowledged, buildRead(1, 21)}, false},
		"return to the earlier value":     {[]Access{unknown, buildRead(2, 50), buildRead(1, 60)}, false},
		"value before its write":          {[]Access{acknowledged, buildRead(2, 5)}, false},
		"refused value":                   {[]Access{buildRead(2, 5)}, false},
	} {
		testutil.RequireEqual(t, name, checkRegister(append(testCase.accesses, initial)) == nil, testCase.isValid)
	}
}
