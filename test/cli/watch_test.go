//go:build unix

package cli_test

import (
	"bufio"
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"os"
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
		}
	}
}

func TestWatchSurvivesAClosedOutput(t *testing.T) {
	t.Parallel()
	directory := publishtest.WriteFiles(t, map[string]string{"a.m3u8": "#EXTM3U\n#EXTINF:1,\n0.ts\n#EXT-X-ENDLIST\n", "0.ts": "0"})
	publishtest.Sign(t, directory, "film", publish.Options{})
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer server.Close()
	command := shell{t, t.TempDir()}.newCommand("watch film --json --account alice --login-token token --dir . --title-url " + server.URL +
		" --gateway-url https://" + server.Listener.Addr().String() + " --publisher-key " + base64.StdEncoding.EncodeToString(publishtest.PublicKeys[0]))
	output := testutil.Must(command.StdoutPipe())
	testutil.RequireNoError(t, command.Start())
	_, err := bufio.NewReader(output).ReadString('\n')
	output.Close()
	// The command prints a line each second, and a last one when it stops.
	time.Sleep(1500 * time.Millisecond)
	_ = command.Process.Signal(os.Interrupt) // The exit code shows an earlier end.
	_ = command.Wait()
	if err != nil || command.ProcessState.ExitCode() != 1 {
		t.Errorf("the first line gave %v, and the command ended with %v, expected exit status 1 for its incomplete output", err, command.ProcessState)
	}
}
