//go:build !js

package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/payword"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// A downloader pays an uploader for three chunks. In an application, the
// commitments and payments travel over the connection between the two peers.
func Example() {
	ctx, service := context.Background(), client.NewInMemoryService()
	connectViewer := func(token string) *client.Client {
		viewer, err := client.New(client.Config{
			Directory: client.StaticGateways("gateway.example.com:443"),
			Login:     client.StaticLogin(token),
			Dialer:    service,
		})
		exitOnError(err)
		exitOnError(viewer.WaitConnected(ctx))
		return viewer
	}
	downloader, uploader := connectViewer("alice"), connectViewer("bob")

	ready := make(chan struct{}, 1)
	payer := downloader.NewPayer(client.Candidate{Handle: uploader.Handle()}, func() { ready <- struct{}{} })
	payee := uploader.NewPayee(downloader.Account())
	<-ready
	for _, commitment := range payer.TakeCommitments() {
		exitOnError(payee.AcceptCommitment(commitment))
	}
	for range 3 {
		exitOnError(payee.Reserve(payword.ChunkSize))
		// The uploader sends the chunk, and the downloader verifies its hash.
		payments, err := payer.Pay(payword.ChunkSize)
		exitOnError(err)
		for _, payment := range payments {
			_, err := payee.AcceptPayment(payment)
			exitOnError(err)
		}
	}
	payer.Close()
	payee.Close()

	exitOnError(uploader.Flush(ctx))
	balance, err := uploader.GetBalance(ctx)
	exitOnError(err)
	fmt.Println("earned", balance.Earned, "micro-credits for", uploader.Stats().TokensEarned, "chunks")
	exitOnError(errors.Join(downloader.Close(ctx), uploader.Close(ctx)))
	// Output: earned 27 micro-credits for 3 chunks
}

// A native application fetches the directory over HTTPS and keeps its wallet in a file.
func ExampleNew() {
	viewer, err := client.New(client.Config{
		Directory: client.CacheDirectory(client.FetchDirectory("https://gateway.example.com", nil), 30*time.Second),
		Login:     client.StaticLogin("a JWT from the video service"),
		Wallet:    client.NewFileStore("wallet"),
		Handlers: client.Handlers{
			Peers: func(candidates []client.Candidate) { fmt.Println(len(candidates), "uploaders") },
		},
	})
	exitOnError(err)
	// Both calls share the frame of the login.
	exitOnError(viewer.Announce(client.Announce{Title: "finale", ChunksPerMinute: 240, Transports: 1}))
	viewer.FindPeers(6)

	// When playback ends:
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	if err := viewer.Close(ctx); err != nil {
		log.Print("the remaining tokens stay in the wallet: ", err)
	}
}

// An application completes a spend that an earlier process left pending before
// it starts another.
func ExampleClient_Spend() {
	ctx := context.Background()
	viewer, err := client.New(client.Config{
		Directory: client.StaticGateways("gateway.example.com:443"),
		Login:     client.StaticLogin("alice"),
		Dialer:    client.NewInMemoryService(),
	})
	exitOnError(err)
	_, err = viewer.ResumeSpend(ctx)
	if errors.Is(err, client.ErrNoPendingSpend) {
		_, err = viewer.Spend(ctx, client.PurposeQuality, 500_000)
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		fmt.Println(refusal.Reason)
	}
	exitOnError(viewer.Close(ctx))
	// Output: insufficient_funds
}
