package network

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestDelayedWriterDeliversInOrderBeforeClosing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		writer, start := NewDelayedWriter(local, 40*time.Millisecond), time.Now()
		_, _ = writer.Write([]byte("first "))
		time.Sleep(10 * time.Millisecond)
		_, _ = writer.Write([]byte("second"))
		_ = writer.Close()
		if _, err := writer.Write([]byte("third")); err == nil {
			t.Error("Write succeeded after Close")
		}
		if data, _ := io.ReadAll(remote); string(data) != "first second" || time.Since(start) != 50*time.Millisecond {
			t.Errorf("received %q after %v, expected both writes after 50ms", data, time.Since(start))
		}
	})
}

func TestUnreachablePairsAreSymmetricAndNearTheirFraction(t *testing.T) {
	pairs, unreachableCount := Pairs{UnreachableFraction: 0.2}, 0
	for a := range int32(100) {
		for b := int32(100); b < 200; b++ {
			if pairs.CanConnect(a, b) != pairs.CanConnect(b, a) {
				t.Fatalf("viewers %d and %d connect in one direction only", a, b)
			}
			if !pairs.CanConnect(a, b) {
				unreachableCount++
			}
		}
	}
	if unreachableCount < 1850 || unreachableCount > 2150 {
		t.Errorf("%d of 10000 pairs are unreachable, expected about 2000", unreachableCount)
	}
}
