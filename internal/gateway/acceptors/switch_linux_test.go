package acceptors

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

func TestConnectionsWorkAfterRepeatedPauses(t *testing.T) {
	// The kernel keeps the port during a pause only if it has not chosen it.
	probe := testutil.Must(net.Listen("tcp", "127.0.0.9:0"))
	address := probe.Addr().String()
	testutil.RequireNoError(t, probe.Close())
	var settings net.ListenConfig
	settings.SetMultipathTCP(false)
	listener := testutil.Must(settings.Listen(t.Context(), "tcp", address))
	defer listener.Close()
	socketSwitch := testutil.Must(NewSwitch(listener))
	defer socketSwitch.Close()

	testutil.RequireNoError(t, errors.Join(socketSwitch.SetListening(false), socketSwitch.SetListening(false)))
	if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("a dial during the pause returned %v, expected a refusal", err)
	}
	testutil.RequireNoError(t, socketSwitch.SetListening(true))
	defer testutil.Must(net.Dial("tcp", address)).Close()
	accepted := testutil.Must(listener.Accept())
	defer accepted.Close()
	testutil.RequireNoError(t, accepted.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := accepted.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read without input returned %v, expected it to wait", err)
	}
}

func TestSYNFilterWorksAfterEachPause(t *testing.T) {
	probe := testutil.Must(net.Listen("tcp", "127.0.0.10:0"))
	address := probe.Addr().String()
	testutil.RequireNoError(t, probe.Close())
	var settings net.ListenConfig
	settings.SetMultipathTCP(false)
	listener := testutil.Must(settings.Listen(t.Context(), "tcp", address)).(*net.TCPListener)
	defer listener.Close()
	socketSwitch := testutil.Must(NewSwitch(listener))
	dial := func() error {
		socket, err := net.DialTimeout("tcp", address, 900*time.Millisecond)
		if err == nil {
			err = errors.Join(socket.Close(), testutil.Must(listener.Accept()).Close())
		}
		return err
	}
	for range 2 {
		testutil.RequireNoError(t, admission.FilterSYNs(listener, 0, nil))
		testutil.RequireNoError(t, socketSwitch.SetListening(true))
		testutil.RequireEqual(t, "a throttled dial times out", os.IsTimeout(dial()), true)

		testutil.RequireNoError(t, socketSwitch.SetListening(false))
		testutil.RequireNoError(t, admission.FilterSYNs(listener, 0, nil))
		testutil.RequireEqual(t, "a dial during the pause is refused", errors.Is(dial(), syscall.ECONNREFUSED), true)

		testutil.RequireNoError(t, socketSwitch.SetListening(true))
		for range 20 {
			testutil.RequireNoError(t, dial())
		}
	}
	admission.DrainAcceptQueue(listener)
	testutil.RequireNoError(t, socketSwitch.Close())
	testutil.RequireEqual(t, "a dial after the drain is refused", errors.Is(dial(), syscall.ECONNREFUSED), true)
}
