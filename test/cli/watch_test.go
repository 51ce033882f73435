//go:build unix

package cli_test

import (
	"bufio"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
)

func TestInvalidUploadRateIsNamedWithItsValue(t *testing.T) {
	s := shell{t, t.TempDir()}
	for _, command := range []string{"watch sample", "seed"} {
		for _, value := range []string{"NaN", "+Inf", "-Inf", "-1", "1e+13"} {
			s.expectFailure(command+" --account alice --upload-mbit "+value, "--upload-mbit is "+value+",")
			s.expectFailure(command+" --account alice --monthly-upload-gb "+value, "--monthly-upload-gb is "+value+",")
		}
	}
}

// startWatch returns a `watch` without a gateway that has printed its first line, and its output.
func startWatch(t *testing.T, directory string) (*exec.Cmd, io.Closer) {
	titleDirectory := publishtest.WriteFiles(t, map[string]string{"a.m3u8": "#EXTM3U\n#EXTINF:1,\n0.ts\n#EXT-X-ENDLIST\n", "0.ts": "0"})
	publishtest.Sign(t, titleDirectory, "film", publish.Options{})
	server := httptest.NewServer(http.FileServer(http.Dir(titleDirectory)))
	t.Cleanup(server.Close)
	command := shell{t, t.TempDir()}.newCommand("watch film --json --account alice --login-token token --dir " + directory + " --title-url " + server.URL +
		" --gateway-url https://" + server.Listener.Addr().String() + " --publisher-key " + base64.StdEncoding.EncodeToString(publishtest.PublicKeys[0]))
	output := testutil.Must(command.StdoutPipe())
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	_, err := bufio.NewReader(output).ReadString('\n')
	testutil.RequireNoError(t, err)
	return command, output
}

func requireExitCode(t *testing.T, command *exec.Cmd, stopSignal os.Signal, expected int) {
	t.Helper()
	_ = command.Process.Signal(stopSignal) // The exit code shows an earlier end.
	if _ = command.Wait(); command.ProcessState.ExitCode() != expected {
		t.Errorf("the command ended with %v, expected exit status %d", command.ProcessState, expected)
	}
}

func TestWatchSurvivesAClosedOutput(t *testing.T) {
	t.Parallel()
	command, output := startWatch(t, ".")
	output.Close()
	// The command prints a line each second, and fails at its end because its output is incomplete.
	time.Sleep(1500 * time.Millisecond)
	requireExitCode(t, command, os.Interrupt, 1)
}

func TestWatchStopsInOrderWhenItsTerminalCloses(t *testing.T) {
	// A child inherits an ignored signal, as under nohup, but not a handled one.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	defer signal.Reset(syscall.SIGHUP)
	command, _ := startWatch(t, ".")
	requireExitCode(t, command, syscall.SIGHUP, 0)
}

func TestWatchStartsWithoutAWritableDirectory(t *testing.T) {
	t.Parallel()
	command, _ := startWatch(t, filepath.Join(os.DevNull, "viewer"))
	requireExitCode(t, command, os.Interrupt, 0)
}
