// Command postgres is the PostgreSQL side of scripts/compare-ledger.sh. It
// redeems in batches against the server that the PG* variables name, and prints
// the number of redemptions and the seconds that they took.
//
// A redemption raises one chain's high-water mark and credits the difference to
// a Zipf-distributed account. It checks no hash and no signature. Redemptions are
// routed to connections by account, so batches never wait for each other's row
// locks.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

const (
	// rowCount is the number of chains, and of accounts, in schema.sql.
	rowCount        = 1_000_000
	connectionCount = 16
	batchSize       = 1000
	queueLength     = 4

	settings  = `SET enable_hashjoin=off; SET enable_mergejoin=off; SET plan_cache_mode=force_generic_plan`
	statement = `
WITH raised AS (
  UPDATE chain SET redeemed = $3 FROM unnest($1::bigint[], $2::bigint[]) r(id, account)
  WHERE chain.id = r.id AND chain.redeemed < $3 RETURNING r.account, new.redeemed - old.redeemed AS amount),
credited AS (
  UPDATE account SET balance = balance + sums.amount
  FROM (SELECT account, sum(amount)::bigint amount FROM raised GROUP BY account ORDER BY account) sums WHERE account.id = sums.account)
SELECT count(*) FROM raised`
)

func main() {
	duration := flag.Duration("duration", 15*time.Second, "time under load")
	flag.Parse()
	var redeemedCount atomic.Int64
	group, ctx := errgroup.WithContext(context.Background())
	queues := make([]chan []int64, connectionCount)
	for index := range queues {
		queues[index] = make(chan []int64, queueLength)
		group.Go(func() error { return redeemBatches(ctx, index, queues[index], &redeemedCount) })
	}
	start := time.Now()
	drawAccounts(ctx, queues, start.Add(*duration))
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d %.3f\n", redeemedCount.Load(), time.Since(start).Seconds())
}

// drawAccounts fills each queue with batches of the accounts that are routed to it.
func drawAccounts(ctx context.Context, queues []chan []int64, deadline time.Time) {
	ranks := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.001, 1, rowCount-1)
	batches := make([][]int64, len(queues))
	for ctx.Err() == nil && time.Now().Before(deadline) {
		account := int64((ranks.Uint64()*2654435761 + 12345) % rowCount)
		index := account % connectionCount
		if batches[index] = append(batches[index], account); len(batches[index]) == batchSize {
			select {
			case queues[index] <- batches[index]:
			case <-ctx.Done():
			}
			batches[index] = nil
		}
	}
	for _, queue := range queues {
		close(queue)
	}
}

// redeemBatches cycles through the connection's own range of chains, in a shuffled order.
func redeemBatches(ctx context.Context, index int, queue <-chan []int64, redeemedCount *atomic.Int64) error {
	connection, err := pgx.Connect(ctx, "")
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if _, err := connection.Exec(ctx, settings); err != nil {
		return err
	}
	const rangeSize = rowCount / connectionCount
	order, position := rand.Perm(rangeSize), 0
	// Marks follow the clock, so they also exceed those of earlier runs.
	mark := time.Now().UnixMilli() % 1e10
	for accounts := range queue {
		chains := make([]int64, batchSize)
		for item := range chains {
			chains[item], position = int64(index*rangeSize+order[position]), (position+1)%rangeSize
		}
		slices.Sort(chains)
		mark++
		var raisedCount int
		if err := connection.QueryRow(ctx, statement, chains, accounts, mark).Scan(&raisedCount); err != nil {
			return err
		}
		if raisedCount != batchSize {
			return fmt.Errorf("batch raised %d marks, expected %d", raisedCount, batchSize)
		}
		redeemedCount.Add(batchSize)
	}
	return nil
}
