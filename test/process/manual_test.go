package process_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// readSection returns the text of a page of the manual from heading to the next one, and its blocks of commands.
func readSection(t *testing.T, page, heading string) (text string, blocks []string) {
	_, text, found := strings.Cut(string(testutil.Must(os.ReadFile("../../docs/"+page))), heading+"\n")
	testutil.RequireEqual(t, "presence of "+heading, found, true)
	text, _, _ = strings.Cut(text, "\n#")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(text, -1) {
		blocks = append(blocks, match[1])
	}
	return text, blocks
}

// production is the manual's deployment, with a record of what it has acknowledged.
type production struct {
	*harness
	*localHosts
	payer, payee device

	// mutex is held for each payment and import.
	mutex         sync.Mutex
	redeemedCount int64
	deposited     map[string]int64
}

func startProduction(t *testing.T, changes ...func(*config.Cluster)) *production {
	ports := new(cluster.Cluster)
	t.Cleanup(func() { testutil.RequireNoError(t, ports.Stop()) })
	addresses := testutil.Must(ports.ReserveAddresses(12))
	settings, commands := config.NewCluster(), map[string]string{"edge1": "gateway --processes 1", "origin": "origin", "vault": "backup --follow --metrics " + addresses[11]}
	settings.ShardCount, settings.Origin.Address, settings.Monitoring.BackupAddress = 4, addresses[10], addresses[11]
	settings.GatewayPool = config.GatewayPool{Address: addresses[8], Listen: addresses[8], AdminListen: addresses[9]}
	settings.Gateway.LedgerRequests, settings.Broker.AccountRequestRate = config.Rate{PerMinute: 60_000, Burst: 1000}, 250_000
	settings.Broker.RuntimeDirectory = "none"
	for id := uint16(1); id <= 4; id++ {
		settings.Brokers = append(settings.Brokers, config.Node{ID: id, Address: addresses[2*id-2], AdminAddress: addresses[2*id-1]})
		commands[fmt.Sprint("db", id)] = fmt.Sprint("broker --id ", id)
	}
	for _, change := range changes {
		change(settings)
	}
	p := &production{localHosts: startLocalHosts(t, commands), deposited: map[string]int64{}}
	testutil.RequireNoError(t, cluster.Initialize(settings, p.getPath("prod")))
	ports.Config = testutil.Must(config.Load(p.getPath("prod")))
	p.runScript(p.defineCopyBundles(), "copy_bundles", "rm -r prod/data", "chunkpay status --wait 1m")

	// The harness reaches the pool as its gateways.
	ports.Config.Gateways = []config.Node{{Address: addresses[8]}, {Address: addresses[8]}}
	p.harness = &harness{
		Cluster: ports, t: t, ctx: t.Context(), admin: testutil.Must(adminclient.New(ports.Config, "")),
		issuer: testutil.Must(ports.Config.LoadLoginIssuer()), viewerTLS: testutil.Must(ports.Config.LoadViewerTLS()),
	}
	p.payer, p.payee = p.connectPair()
	return p
}

func (p *production) defineCopyBundles() string {
	_, blocks := readSection(p.localHosts.t, "key-rotation.md", "# Key rotation")
	return blocks[0]
}

// repeatUntilDone fails the test if step has not succeeded within testTimeout.
func (p *production) repeatUntilDone(step func(context.Context) error) {
	ctx, cancel := context.WithTimeout(p.ctx, testTimeout)
	defer cancel()
	for err := step(ctx); err != nil; err = step(ctx) {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			p.harness.t.Errorf("a request has not succeeded: %v", err)
			return
		}
	}
}

// payAndImport makes one payment and one import, and records both.
func (p *production) payAndImport() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var started protocol.SessionStarted
	p.repeatUntilDone(func(ctx context.Context) error { return p.payer.Call(ctx, &protocol.StartSession{}, &started) })
	chain := buildChain(started.Session, 1, p.payee.Handle(), 10)
	p.repeatUntilDone(func(ctx context.Context) error { return chain.requestCommitment(ctx, p.payer) })
	p.repeatUntilDone(func(ctx context.Context) error {
		if code := sendRedeem(ctx, p.payee, chain.buildRedeem(3, true)).Code; code != protocol.CodeOK {
			return protocol.NewError(code)
		}
		return nil
	})
	p.redeemedCount += 3
	deposits := []admin.Deposit{{Account: "alice", Amount: 1, Class: payword.Cash, Reference: rand.Text()}}
	for index := range 99 {
		deposits = append(deposits, admin.Deposit{Account: fmt.Sprint("viewer-", index), Amount: int64(1 + index), Class: payword.Cash, Reference: rand.Text()})
	}
	p.repeatUntilDone(func(ctx context.Context) error {
		results, err := p.admin.Deposit(ctx, deposits)
		for _, result := range results {
			err = errors.Join(err, result.Err())
		}
		return err
	})
	for _, deposit := range deposits {
		p.deposited[deposit.Account] += deposit.Amount
	}
}

func (p *production) runUnderPayments(procedure func()) {
	ctx, stop := context.WithCancel(p.ctx)
	var traffic sync.WaitGroup
	defer traffic.Wait()
	defer stop()
	p.payAndImport()
	traffic.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			p.payAndImport()
		}
	})
	procedure()
}

func (p *production) requireAcknowledgedBalances() {
	t := p.harness.t
	t.Helper()
	testutil.RequireEqual(t, "payer's balance", p.waitForSettlement(p.payer), protocol.Balance{Allowance: ampleFunds - p.redeemedCount*price})
	testutil.RequireEqual(t, "payee's cash", p.readBalance(p.payee).Cash, p.redeemedCount*earning)
	for account, expected := range p.deposited {
		testutil.RequireEqual(t, "cash of "+account, testutil.Must(p.admin.GetAccount(p.ctx, account)).Cash, expected)
	}
	p.requireBalancedAudit()
}

func (p *production) runDrill() {
	t := p.harness.t
	_, steps := readSection(t, "backup-and-restore.md", "## Restore drill")
	p.runScript("chunkpay deposit alice 4242 --reference before-the-drill")
	defer func() { p.mutex.Lock(); p.deposited["alice"] += 4242; p.mutex.Unlock() }()
	testutil.WaitUntil(t, testTimeout, "the archive has the deposit", func() bool {
		return strings.Contains(p.runScript("ssh root@vault chunkpay events --dir /var/lib/chunkpay"), "before-the-drill")
	})
	for range 19 {
		p.runScript(steps[0], steps[1], steps[2], "rm -r drill")
	}
	// Other tests may use the drill's default ports.
	p.runScript(steps[0])
	drill, addresses := testutil.Must(config.Load(p.getPath("drill"))), testutil.Must(p.ReserveAddresses(11))
	for index := range drill.Brokers {
		drill.Brokers[index].Address, drill.Brokers[index].AdminAddress = addresses[2*index], addresses[2*index+1]
	}
	drill.Gateways[0].Address, drill.Gateways[0].AdminAddress, drill.Origin.Address = addresses[8], addresses[9], addresses[10]
	testutil.RequireNoError(t, drill.Save())
	output := p.runScript(steps[1:]...)
	testutil.RequireEqual(t, "count of balanced audits", strings.Count(output, "Balanced"), 2)
	testutil.RequireEqual(t, "count of statements with the deposit", strings.Count(output, "before-the-drill"), 2)
}

func (p *production) replaceLeakedKey() {
	t := p.harness.t
	text, _ := readSection(t, "key-rotation.md", "## Ledger key")
	for _, command := range []string{"`chunkpay rotate-key`", "`copy_bundles`", "`chunkpay settings --retire-key ID`", "`--force`", "`keys/ledger-ID.key`"} {
		testutil.RequireEqual(t, "presence of "+command, strings.Contains(text, command), true)
	}
	leaked := payword.NewAuthenticator(testutil.Must(p.Config.LoadLedgerKeys())[0].MACKey)
	p.runScript(p.defineCopyBundles(), "chunkpay rotate-key", "copy_bundles", "chunkpay rotate-key", "chunkpay settings --retire-key 1 --force", "copy_bundles")
	// The deletion ends the chains of that key, so no payment may be under way.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runScript("rm prod/keys/ledger-1.key", "for id in 1 2 3 4; do ssh root@db$id rm /var/lib/chunkpay/keys/ledger-1.key; done",
		"ssh root@origin test ! -e /var/lib/chunkpay/keys/ledger-1.pub")
	chain := p.openChain(p.payer, p.payee, 10)
	forge := func(index uint16) *protocol.Redeem {
		redeem := chain.buildRedeem(index, false)
		terms := &redeem.Redemptions[0].Terms
		terms.KeyID, terms.Price = 1, 1000*price
		redeem.Redemptions[0].Anchor = leaked.IssueAnchor(terms, 0, chain.tokens.Root())
		return redeem
	}
	// Index 0 credits nothing while a broker still has the key.
	testutil.WaitUntil(t, testTimeout, "the key is unknown", func() bool { return sendRedeem(p.ctx, p.payee, forge(0)).Code == protocol.CodeUnknownKey })
	testutil.RequireEqual(t, "acceptance of a forged token", sendRedeem(p.ctx, p.payee, forge(10)).Code == protocol.CodeOK, false)
	testutil.RequireEqual(t, "code of the honest close", p.redeemUntilFinal(p.payee, chain.buildRedeem(0, true)).Code, protocol.CodeOK)
}

// The commands come from the manual. Only ssh and systemd are replaced.
func TestProceduresOfTheManual(t *testing.T) {
	t.Parallel()
	p := startProduction(t)
	p.runUnderPayments(p.runDrill)
	p.requireAcknowledgedBalances()

	// A planned restore stops the payments, and then the backup.
	_, steps := readSection(t, "backup-and-restore.md", "## Restore")
	p.runScript(append([]string{"ssh root@vault systemctl stop chunkpay-backup"}, steps...)...)
	p.followRestore()
	p.requireAcknowledgedBalances()

	p.runUnderPayments(p.replaceLeakedKey)
	p.requireAcknowledgedBalances()

	p.restoreUnderPayments(steps)
	p.requireAcknowledgedBalances()

	p.restoreFromSurvivingDisks(steps)
	p.requireAcknowledgedBalances()
}
