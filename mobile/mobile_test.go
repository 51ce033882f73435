//go:build linux

package mobile_test

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/mobile"
	"github.com/novellastream/chunkpay/payword"
)

const (
	segmentCount = 60
	waitTimeout  = time.Minute
)

func generateSegment(index int) string {
	return publishtest.GenerateBytes(byte(index), manifest.ChunkSize)
}

// fixture is a cluster, and an origin with titles that have a premium rendition.
type fixture struct {
	*cluster.Cluster
	admin                      *adminclient.Client
	originURL, originDirectory string
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{Cluster: clustertest.Start(t, cluster.Options{GatewayCount: 1}), originDirectory: t.TempDir()}
	f.admin = testutil.Must(adminclient.New(f.Config, ""))
	server := httptest.NewServer(origin.NewHandler(origin.Options{
		Directory: f.originDirectory, PublisherKeys: publishtest.PublicKeys, LoadEntitlementKey: f.Config.LoadLedgerPublicKey,
	}))
	t.Cleanup(server.Close)
	f.originURL = server.URL
	return f
}

func (f *fixture) publishTitle(t *testing.T, name string) *mobile.Title {
	files := map[string]string{
		"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsd.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhd.m3u8\n",
		"hd.m3u8":     "#EXTM3U\n#EXTINF:2,\nhd.ts\n#EXT-X-ENDLIST\n", "hd.ts": "premium", "sd.m3u8": "#EXTM3U\n#EXT-X-ENDLIST\n",
	}
	for index := range segmentCount {
		files[fmt.Sprint(index, ".ts")] = generateSegment(index)
		files["sd.m3u8"] += fmt.Sprintf("#EXTINF:2,\n%d.ts\n", index)
	}
	publishtest.Publish(t, publishtest.WriteFiles(t, files), name, f.originDirectory, "hd.m3u8")
	return mobile.NewTitle(name, origin.FormatTitleURL(f.originURL, name)+"master.m3u8")
}

func (f *fixture) deposit(t *testing.T, account string, class payword.Class) {
	testutil.WaitUntil(t, waitTimeout, "the deposit is acknowledged", func() bool {
		results, err := f.admin.Deposit(t.Context(), []admin.Deposit{{Account: account, Amount: 5_000_000, Class: class, Reference: account}})
		return err == nil && results[0].Err() == nil
	})
}

type staticLogin string

func (l staticLogin) FetchToken() (string, error) { return string(l), nil }

func (f *fixture) issueToken(account string) string {
	return testutil.Must(testutil.Must(f.Config.LoadLoginIssuer()).IssueToken(account, time.Hour, auth.Claims{}))
}

func (f *fixture) getAuthorityPath() string {
	return filepath.Join(f.Config.Directory, "keys", "ca.crt")
}

func (f *fixture) buildConfig(t *testing.T, account string) *mobile.Config {
	return &mobile.Config{
		GatewayURL: "https://" + f.Config.ListPublicAddresses()[0], CertificateAuthority: string(testutil.Must(os.ReadFile(f.getAuthorityPath()))),
		PublisherKey: base64.StdEncoding.EncodeToString(publishtest.PublicKeys[0]), Account: account, StateDirectory: t.TempDir(), CacheDirectory: t.TempDir(),
	}
}

func (f *fixture) startSession(t *testing.T, account string) *mobile.Session {
	session := testutil.Must(mobile.Start(f.buildConfig(t, account), staticLogin(f.issueToken(account))))
	t.Cleanup(func() { _ = session.Close() })
	return session
}

// fetchFile returns the file beside the top playlist, or the text of an error status.
func fetchFile(t *testing.T, playlistURL, path string) string {
	t.Helper()
	response, err := http.Get(strings.TrimSuffix(playlistURL, "master.m3u8") + path)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return response.Status
	}
	return string(testutil.Must(io.ReadAll(response.Body)))
}

func playSegments(t *testing.T, playlistURL string, first, count int) {
	t.Helper()
	for index := first; index < first+count; index++ {
		testutil.RequireEqual(t, fmt.Sprint("segment ", index, " is intact"), fetchFile(t, playlistURL, fmt.Sprint(index, ".ts")) == generateSegment(index), true)
	}
}

// processLine is one line of output of the Java peer or of `chunkpay watch --json`.
type processLine struct {
	URL, Reply    string
	Connected     bool
	Peers, Earned int64
	PeerBytes     int64 `json:"peer_bytes"`
}

type peerProcess struct {
	*exec.Cmd
	input   io.WriteCloser
	status  atomic.Pointer[processLine]
	replies chan string
}

func startProcess(t *testing.T, name string, arguments ...string) *peerProcess {
	process := &peerProcess{Cmd: exec.CommandContext(t.Context(), name, arguments...), replies: make(chan string, 1)}
	process.Stderr, process.input = t.Output(), testutil.Must(process.StdinPipe())
	output := testutil.Must(process.StdoutPipe())
	testutil.RequireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	process.status.Store(new(processLine))
	go func() {
		defer close(process.replies)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if line := new(processLine); json.Unmarshal(lines.Bytes(), line) == nil && line.Reply != "" {
				process.replies <- line.Reply
			} else {
				process.status.Store(line)
			}
		}
	}()
	testutil.WaitUntil(t, waitTimeout, name+" has printed its URL", func() bool { return process.status.Load().URL != "" })
	return process
}

func (p *peerProcess) requireReply(t *testing.T, command, expected string) {
	t.Helper()
	testutil.Must(fmt.Fprintln(p.input, command))
	testutil.RequireEqual(t, "reply to "+command, <-p.replies, expected)
}

func TestMobile(t *testing.T) {
	f := startFixture(t)
	t.Run("Java binding earns over WebRTC and spends", f.testJavaBinding)
	t.Run("titles in a row share one connection", f.testOneConnection)
	t.Run("purchase has one effect on every device", f.testPurchase)
	t.Run("watch needs no cluster directory and rereads its token", f.testWatchWithoutCluster)
	// This changes a setting of the whole cluster, so it is last.
	t.Run("rollout of zero keeps verification", f.testRolloutOfZero)
}

func (f *fixture) testJavaBinding(t *testing.T) {
	const script, buildDirectory = "../scripts/run-java-peer.sh", "../bin/_java"
	publishtest.RequireProgram(t, "javac")
	if output, err := exec.CommandContext(t.Context(), script).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
	title, config := f.publishTitle(t, "java"), f.buildConfig(t, "uploader")
	f.deposit(t, "uploader", payword.Cash)
	f.deposit(t, "downloader", payword.Allowance)
	// The script would build again, within the timeout for the peer's start.
	uploader := startProcess(t, "java", "-Djava.library.path="+buildDirectory, "-cp", buildDirectory+"/classes", "JavaPeer",
		"gatewayUrl="+config.GatewayURL, "caFile="+f.getAuthorityPath(), "publisherKey="+config.PublisherKey,
		"account=uploader", "loginToken="+f.issueToken("uploader"), "directory="+t.TempDir(), "title=java", "titleUrl="+title.URL, "upload=true")
	uploaderURL := uploader.status.Load().URL
	uploader.requireReply(t, "balance", "cash 5000000")
	uploader.requireReply(t, "spend quality 9000000", "error insufficient_funds")
	uploader.requireReply(t, "spend quality 1000000", "ok")
	testutil.RequireEqual(t, "premium segment", fetchFile(t, uploaderURL, "hd.ts"), "premium")
	playSegments(t, uploaderURL, 0, segmentCount)

	downloader := f.startSession(t, "downloader")
	downloaderURL, index := testutil.Must(downloader.Open(title)), 0
	// Each state must end the upload, and its end must let the upload resume.
	for _, state := range []string{"metered", "background"} {
		playSegments(t, downloaderURL, index, 1)
		earned := uploader.status.Load().Earned
		uploader.requireReply(t, state+" false", "ok")
		testutil.WaitUntil(t, waitTimeout, "the Java peer has earned", func() bool {
			playSegments(t, downloaderURL, index, 1)
			return uploader.status.Load().Earned > earned
		})
		uploader.requireReply(t, state+" true", "ok")
		testutil.WaitUntil(t, waitTimeout, "the "+state+" Java peer has no pair", func() bool { return uploader.status.Load().Peers == 0 })
		uploader.requireReply(t, state+" false", "ok")
		index += segmentCount / 2
	}
	testutil.RequireEqual(t, "the downloader has paid", downloader.GetStatistics().Spent > 0, true)
	testutil.RequireNoError(t, downloader.Close())
	testutil.RequireNoError(t, uploader.input.Close())
	<-uploader.replies
	testutil.RequireNoError(t, uploader.Wait())
	balance := testutil.Must(f.startSession(t, "uploader").GetBalance())
	testutil.RequireEqual(t, "earnings in the ledger", balance.Earned, uploader.status.Load().Earned)
}

func (f *fixture) testPurchase(t *testing.T) {
	title := f.publishTitle(t, "purchase")
	f.deposit(t, "buyer", payword.Cash)
	phone, television := f.startSession(t, "buyer"), f.startSession(t, "buyer")
	firstURL := testutil.Must(phone.Open(f.publishTitle(t, "earlier")))
	testutil.RequireEqual(t, "locked playlist", fetchFile(t, firstURL, "hd.m3u8"), "403 Forbidden")
	shown := testutil.Must(phone.GetBalance())
	testutil.RequireNoError(t, phone.Spend(shown, "quality", shown.QualityPrice))
	testutil.RequireEqual(t, "code of a second tap", mobile.FindErrorCode(phone.Spend(shown, "quality", shown.QualityPrice)), "already_purchased")
	testutil.RequireEqual(t, "cash", testutil.Must(phone.GetBalance()).Cash, shown.Cash-shown.QualityPrice)

	secondURL := testutil.Must(phone.Open(title))
	testutil.RequireEqual(t, "premium segment of the next title", fetchFile(t, secondURL, "hd.ts"), "premium")
	testutil.RequireEqual(t, "segment of the earlier title", fetchFile(t, firstURL, "0.ts"), "404 Not Found")
	televisionURL := testutil.Must(television.Open(title))
	testutil.WaitUntil(t, waitTimeout, "the other device plays premium", func() bool { return fetchFile(t, televisionURL, "hd.ts") == "premium" })
}

func (f *fixture) testWatchWithoutCluster(t *testing.T) {
	title, config := f.publishTitle(t, "standalone"), f.buildConfig(t, "desktop")
	tokenPath := filepath.Join(t.TempDir(), "token")
	testutil.RequireNoError(t, os.WriteFile(tokenPath, []byte("expired\n"), 0o600))
	process := startProcess(t, clustertest.BuildExecutable(t), "watch", title.Name, "--json", "--loopback-peers", "--dir", t.TempDir(), "--account", "desktop",
		"--gateway-url", config.GatewayURL, "--ca-file", f.getAuthorityPath(), "--publisher-key", config.PublisherKey, "--title-url", title.URL, "--login-token-file", tokenPath)
	playSegments(t, process.status.Load().URL, 0, 1)
	testutil.RequireEqual(t, "connected with an invalid token", process.status.Load().Connected, false)
	testutil.RequireNoError(t, os.WriteFile(tokenPath, []byte("\ufeff"+f.issueToken("desktop")+"\r\n"), 0o600))
	testutil.WaitUntil(t, waitTimeout, "watch is connected", func() bool { return process.status.Load().Connected })
}

func (f *fixture) testRolloutOfZero(t *testing.T) {
	title := f.publishTitle(t, "changed")
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.originDirectory, title.Name, "sd.m3u8"), []byte("#EXTM3U\n"), 0o644))
	plain := httptest.NewServer(http.FileServer(http.Dir(publishtest.WriteFiles(t, map[string]string{"master.m3u8": "#EXTM3U\n"}))))
	defer plain.Close()
	unsigned := mobile.NewTitle("unsigned", plain.URL+"/master.m3u8")
	session := f.startSession(t, "viewer")
	testutil.RequireEqual(t, "changed playlist with peers on", fetchFile(t, testutil.Must(session.Open(title)), "sd.m3u8"), "502 Bad Gateway")
	if _, err := session.Open(unsigned); err == nil {
		t.Fatal("a title without a manifest opened with peers on")
	}
	testutil.Must(f.admin.UpdateSettings(t.Context(), func(settings *admin.Settings) { settings.RolloutPercent = 0 }))
	testutil.WaitUntil(t, waitTimeout, "the gateway has the setting", func() bool { return !f.readWelcome(t, "viewer").PeersEnabled })
	playlistURL := testutil.Must(session.Open(title))
	testutil.RequireEqual(t, "changed playlist with peers off", fetchFile(t, playlistURL, "sd.m3u8"), "502 Bad Gateway")
	playSegments(t, playlistURL, 0, 1)
	if _, err := session.Open(unsigned); err == nil {
		t.Fatal("a title without a manifest opened with peers off")
	}
}

// readWelcome logs in on a new connection.
func (f *fixture) readWelcome(t *testing.T, account string) client.Welcome {
	sessionConfig, welcomes := f.buildConfig(t, account), make(chan client.Welcome, 8)
	config := testutil.Must(watch.NewClientConfig(sessionConfig.GatewayURL, []byte(sessionConfig.CertificateAuthority)))
	config.Login, config.Handlers.Connected = client.StaticLogin(f.issueToken(account)), func(welcome client.Welcome) { welcomes <- welcome }
	defer testutil.Must(client.New(config)).Abort()
	return <-welcomes
}
