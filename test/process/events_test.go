package process_test

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/payword"
)

// warehouse counts the deposits of each reference that a checkpoint has followed.
type warehouse struct {
	cursor        string
	depositCounts map[string]int
}

// readStream stores lines until input ends or isDone, which it calls after each checkpoint. It returns the code of an error line.
func (w *warehouse) readStream(t *testing.T, input io.Reader, isDone func() bool) (code string) {
	var pending []string
	for lines := bufio.NewReader(input); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return code
		}
		var fields struct{ Kind, Cursor, Reference, Code string }
		testutil.RequireNoError(t, json.Unmarshal(line, &fields))
		switch code = fields.Code; fields.Kind {
		case "deposited":
			pending = append(pending, fields.Reference)
		case "checkpoint":
			for _, reference := range pending {
				w.depositCounts[reference]++
			}
			if w.cursor, pending = fields.Cursor, nil; isDone() {
				return ""
			}
		}
	}
}

// requestEvents returns the stream of a broker, once it serves one.
func (h *harness) requestEvents(brokerIndex int, query string, tokenLifetime time.Duration) (stream io.ReadCloser) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: testutil.Must(h.Config.LoadAdminTLS())}}
	target := "https://" + h.Config.Brokers[brokerIndex].AdminAddress + admin.PathEvents + "?" + query
	h.waitUntil("the broker serves events", func() bool {
		claims := auth.Claims{Roles: []auth.Role{auth.RoleEvents}}
		token := testutil.Must(testutil.Must(h.Config.LoadAdminIssuer()).IssueToken("warehouse", tokenLifetime, claims))
		request := testutil.Must(http.NewRequestWithContext(h.ctx, http.MethodGet, target, nil))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := client.Do(request) //nolint:bodyclose // The caller closes the stream.
		if err != nil {
			return false
		}
		if stream = response.Body; response.StatusCode != http.StatusOK {
			stream.Close()
		}
		return response.StatusCode == http.StatusOK
	})
	return stream
}

func TestEventsArriveOnceAcrossChangesOfLeaders(t *testing.T) {
	t.Parallel()
	ports := new(cluster.Cluster)
	eventsAddress := testutil.Must(ports.ReserveAddresses(1))[0]
	t.Cleanup(func() { testutil.RequireNoError(t, ports.Stop()) })
	h := startClusterWith(t, cluster.Options{GatewayCount: 1, Configure: func(settings *config.Cluster) {
		settings.ShardCount, settings.Events.Address = 3, eventsAddress
	}})
	vault, bundlePath := t.TempDir(), filepath.Join(t.TempDir(), "backup.bundle")
	h.requireOutput("bundle backup --output "+bundlePath, true, "")
	testutil.Must(h.runCommandIn(vault, "join "+bundlePath))
	executable := clustertest.BuildExecutable(t)
	backup := exec.CommandContext(h.ctx, executable, "backup", "--follow", "--dir", vault, "--admin-token", h.connectAdmin(0).token)
	backup.Stderr = t.Output()
	testutil.RequireNoError(t, backup.Start())
	defer func() { _, _ = backup.Process.Kill(), backup.Wait() }()

	const depositsPerStep = 40
	reader, expectedCount := warehouse{"start", map[string]int{}}, 0
	hasAll := func() bool { return len(reader.depositCounts) == expectedCount }
	for index, stopBroker := range []func(config.Identity) error{h.Kill, h.Terminate} {
		stream := h.requestEvents(index, "follow=true&after="+reader.cursor, time.Hour)
		var deposits sync.WaitGroup
		firstNumber := expectedCount
		deposits.Go(func() {
			for number := firstNumber; number < firstNumber+depositsPerStep; number++ {
				deposit := admin.Deposit{Account: fmt.Sprint("a", number), Amount: 5, Class: payword.Cash, Reference: fmt.Sprint("r", number)}
				for h.ctx.Err() == nil {
					if _, err := h.admin.Deposit(h.ctx, []admin.Deposit{deposit}); err == nil {
						break
					}
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
		expectedCount += depositsPerStep
		reader.readStream(t, stream, func() bool { return len(reader.depositCounts) > firstNumber })
		stream.Close()
		stream = h.requestEvents(index, "follow=true&after="+reader.cursor, time.Hour)
		broker := cluster.Broker(uint16(index + 1))
		testutil.RequireNoError(t, stopBroker(broker))
		reader.readStream(t, stream, func() bool { return false })
		stream.Close()
		testutil.RequireNoError(t, h.Restart(broker))
		deposits.Wait()
		testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, broker))
	}
	stream := h.requestEvents(2, "follow=true&after="+reader.cursor, time.Hour)
	reader.readStream(t, stream, hasAll)
	stream.Close()
	stream = h.requestEvents(2, "follow=true&after="+reader.cursor, 3*time.Second)
	defer stream.Close()
	testutil.RequireEqual(t, "code at the token's expiry", reader.readStream(t, stream, func() bool { return false }), "login_expired")

	local := warehouse{"start", map[string]int{}}
	local.readStream(t, strings.NewReader(testutil.Must(h.runCommandIn(vault, "events --after start"))+"\n"), func() bool { return false })
	for number := range expectedCount {
		reference := fmt.Sprint("r", number)
		testutil.RequireEqual(t, "count of "+reference+" in the API", reader.depositCounts[reference], 1)
		testutil.RequireEqual(t, "count of "+reference+" in the command", local.depositCounts[reference], 1)
	}
	h.requireOnlyBrokersReach(eventsAddress)
}

func (h *harness) requireOnlyBrokersReach(eventsAddress string) {
	for name, isAccepted := range map[string]bool{"broker-1": true, "gateway-1": false, "": false} {
		settings := testutil.Must(h.Config.LoadAdminTLS())
		settings.ServerName = config.BackupServerName
		if name != "" {
			settings.Certificates = []tls.Certificate{testutil.Must(h.Config.KeyFiles().LoadKeyPair(name))}
		}
		request := testutil.Must(http.NewRequestWithContext(h.ctx, http.MethodGet, "https://"+eventsAddress+admin.PathEvents, nil))
		response, err := (&http.Transport{TLSClientConfig: settings, DisableKeepAlives: true}).RoundTrip(request)
		if err == nil {
			response.Body.Close()
		}
		testutil.RequireEqual(h.t, "the backup answers the certificate "+name, err == nil, isAccepted)
	}
}
