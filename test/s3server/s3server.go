// Package s3server runs SeaweedFS, a real S3-compatible store, on loopback for tests.
package s3server

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
)

const (
	// BucketName is the one bucket of a Server.
	BucketName = "backups"

	region       = "us-east-1"
	startTimeout = 2 * time.Minute
	// identitiesFormat makes the server require signed requests.
	identitiesFormat = `{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`
)

// portFlags lists every port that the server binds. The first is that of the S3 API.
var portFlags = []string{
	"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc",
}

// Server is a running store with an empty bucket.
type Server struct {
	// Address is the loopback address of the S3 API.
	Address string
	// Client changes objects behind the back of the product.
	Client *minio.Client

	accessKey, secretKey string
}

// Start runs a server until the test ends. It sends no telemetry.
func Start(t testing.TB) *Server {
	t.Helper()
	if testing.Short() {
		t.Skip("starts an S3 server")
	}
	program, directory, ports := publishtest.RequireProgram(t, "weed"), t.TempDir(), new(cluster.Cluster)
	addresses := testutil.Must(ports.ReserveAddresses(len(portFlags)))
	t.Cleanup(func() { testutil.RequireNoError(t, ports.Stop()) })
	s := &Server{Address: addresses[0], accessKey: rand.Text(), secretKey: rand.Text()}
	identities := fmt.Appendf(nil, identitiesFormat, s.accessKey, s.secretKey)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "identities.json"), identities, 0o600))

	arguments := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1024", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=identities.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	for index, name := range portFlags {
		_, port, _ := net.SplitHostPort(addresses[index])
		arguments = append(arguments, "-"+name+"="+port)
	}
	command, log := exec.CommandContext(t.Context(), program, arguments...), testutil.Must(os.Create(filepath.Join(directory, "log")))
	command.Dir, command.Env, command.Stdout, command.Stderr = directory, []string{"HOME=" + directory, "TMPDIR=" + directory}, log, log
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The end of the test has killed it.
		if log.Close(); t.Failed() {
			t.Logf("weed:\n%.2000s", cluster.ReadLogTail(log.Name()))
		}
	})

	options := &minio.Options{Creds: credentials.NewStaticV4(s.accessKey, s.secretKey, ""), Region: region, MaxRetries: 1}
	s.Client = testutil.Must(minio.New(s.Address, options))
	testutil.WaitUntil(t, startTimeout, "the S3 server stores an object", func() bool {
		_ = s.Client.MakeBucket(t.Context(), BucketName, minio.MakeBucketOptions{}) // The next request shows the result.
		content := strings.Repeat("x", 1<<16)
		_, err := s.Client.PutObject(t.Context(), BucketName, "probe", strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
		return err == nil
	})
	return s
}

// BuildEnvironment returns the variables with which a client reaches the server at address, which is s.Address or a proxy of it.
func (s *Server) BuildEnvironment(address string) map[string]string {
	return map[string]string{
		"AWS_ENDPOINT_URL": "http://" + address, "AWS_ENDPOINT_URL_S3": "", "AWS_REGION": region,
		"AWS_ACCESS_KEY_ID": s.accessKey, "AWS_SECRET_ACCESS_KEY": s.secretKey, "AWS_SESSION_TOKEN": "",
	}
}

// Proxy forwards requests to a Server, and answers 503 during an outage.
type Proxy struct {
	// Address is the proxy's loopback address.
	Address string
	IsDown  atomic.Bool
}

// StartProxy runs a proxy of s until the test ends.
func (s *Server) StartProxy(t testing.TB) *Proxy {
	proxy, forwarder := new(Proxy), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.Address})
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if proxy.IsDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(listener.Close)
	proxy.Address = listener.Listener.Addr().String()
	return proxy
}

// ReadObjects returns the content of each object below prefix, by key.
func (s *Server) ReadObjects(t testing.TB, prefix string) map[string][]byte {
	objects := map[string][]byte{}
	for info := range s.Client.ListObjectsIter(t.Context(), BucketName, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		testutil.RequireNoError(t, info.Err)
		object := testutil.Must(s.Client.GetObject(t.Context(), BucketName, info.Key, minio.GetObjectOptions{}))
		objects[info.Key] = testutil.Must(io.ReadAll(object))
		testutil.RequireNoError(t, object.Close())
	}
	return objects
}

// WriteObject replaces the object with key.
func (s *Server) WriteObject(t testing.TB, key string, content []byte) {
	_, err := s.Client.PutObject(t.Context(), BucketName, key, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	testutil.RequireNoError(t, err)
}
