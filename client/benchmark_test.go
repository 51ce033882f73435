package client

import (
	"context"
	"testing"
	"time"
)

// BenchmarkPayForChunk measures both sides of a payment, with its share of opens,
// redemptions and wallet saves against the in-memory service.
func BenchmarkPayForChunk(b *testing.B) {
	service := newFakeService()
	service.Balances[deriveAccount("downloader")] = &Balance{Allowance: 1 << 50}
	connectViewer := func(name string) *Client {
		viewer, err := New(Config{Directory: StaticGateways("a:1"), Login: StaticLogin(name), Dialer: service})
		if err == nil {
			b.Cleanup(viewer.Abort)
			err = viewer.WaitConnected(context.Background())
		}
		if err != nil {
			b.Fatal(err)
		}
		return viewer
	}
	downloader, uploader := connectViewer("downloader"), connectViewer("uploader")
	payer, payee := downloader.NewPayer(Candidate{Handle: uploader.Handle()}, nil), uploader.NewPayee(downloader.Account())
	b.ReportAllocs()
	for b.Loop() {
		for payee.Reserve(chunkSize) != nil {
			b.StopTimer()
			time.Sleep(coalesceDelay)
			b.StartTimer()
			for _, commitment := range payer.TakeCommitments() {
				if err := payee.AcceptCommitment(commitment); err != nil {
					b.Fatal(err)
				}
			}
		}
		payments, err := payer.Pay(chunkSize)
		if err == nil {
			_, err = payee.AcceptPayment(payments[0])
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
