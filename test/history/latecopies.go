package history

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// writesPerLateAccount is small, so that many writes are refused because their account or deposit does not exist yet.
const writesPerLateAccount = 6

// AdminWrite is one call of the admin API. Its account, if it has one, has no other writer and no viewer.
type AdminWrite struct {
	Account, CallID, Method, Path string
	Body                          json.RawMessage
	// Code is the final code of the call, or of its only item.
	Code protocol.Code
}

// LateCopy is one more attempt of an AdminWrite that had ended, with the state of its account or of the cluster before and after.
type LateCopy struct {
	Write                       AdminWrite
	Code                        protocol.Code
	Before, After               admin.Account
	ClusterBefore, ClusterAfter ClusterState
}

// lateCopySender sends random writes of every kind, and a copy of each after a random number of later ones.
type lateCopySender struct {
	*recorder
	random     *rand.Rand
	adminToken string
	writeCount int
	openPeriod uint32
}

// run sends writes until load ends. Retries continue until ctx ends.
func (s *lateCopySender) run(ctx, load context.Context) {
	for s.isMixed.Load() && sleep.For(load, retryInterval) == nil {
	}
	for load.Err() == nil {
		account := fmt.Sprint("late-", s.writeCount)
		var uncopied []AdminWrite
		for range writesPerLateAccount {
			write := s.drawWrite(account)
			if write.Code = s.sendWrite(ctx, write); ctx.Err() != nil {
				return
			}
			s.recordEffect(write)
			if uncopied = append(uncopied, write); drawPercent(s.random, 20) {
				s.sendCopy(ctx, uncopied[0])
				uncopied = uncopied[1:]
			}
		}
		for _, index := range s.random.Perm(len(uncopied)) {
			s.sendCopy(ctx, uncopied[index])
		}
	}
}

const lateGrantSeconds = 60

func (s *lateCopySender) drawWrite(account string) AdminWrite {
	s.writeCount++
	reference, amount, card := fmt.Sprint("late-reference-", s.writeCount), 1+s.random.Int64N(1000), "card-of-"+account
	write := AdminWrite{Account: account, Method: http.MethodPost, CallID: fmt.Sprint("call-", s.random.Uint64())}
	if drawPercent(s.random, 8) {
		write.Path = fmt.Sprintf("%s%d/close", admin.PathPeriods, s.openPeriod+s.random.Uint32N(2))
		return write
	}
	item := drawElement(s.random, []admin.Write{
		admin.Deposit{Account: account, Amount: 5000, Class: payword.Allowance, Reference: card, Disputable: true},
		admin.Chargeback{Account: account, Reference: card},
		admin.Freeze{Account: account, Frozen: true},
		admin.Freeze{Account: account},
		admin.BillAmount{Account: account, Amount: amount},
		admin.BillAmount{Account: account, Amount: amount, Period: s.openPeriod + s.random.Uint32N(2)},
		admin.Adjustment{Account: account, Amount: amount, Class: payword.Cash, Reference: reference, Reason: "test"},
		admin.AllowanceLowering{Account: account, Level: amount, Reference: reference},
		admin.InvoicePayment{Account: account, Amount: amount, Reference: reference},
		admin.QualityGrant{Account: account, Seconds: lateGrantSeconds, Reference: reference},
	})
	// An erasure makes every broker rewrite its files, so it is as rare as in the other workload.
	if drawPercent(s.random, 3) {
		item = admin.Erasure{Account: account}
	}
	write.Path = item.Route().Path
	write.Body, _ = json.Marshal(admin.ItemList[admin.Write]{Items: []admin.Write{item}}) // No field can fail to encode.
	return write
}

func (s *lateCopySender) recordEffect(write AdminWrite) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case write.Code != protocol.CodeOK:
	case write.Body == nil:
		s.openPeriod++
	case write.Path == admin.QualityGrant{}.Route().Path:
		s.history.OtherGrantedSeconds += lateGrantSeconds
	}
}

func (s *lateCopySender) sendCopy(ctx context.Context, write AdminWrite) {
	sent := LateCopy{Write: write}
	read := AdminWrite{Method: http.MethodGet, Path: admin.PathAccounts + write.Account}
	s.callUntilFinal(ctx, read, &sent.Before)
	sent.Code = s.sendWrite(ctx, write)
	if s.callUntilFinal(ctx, read, &sent.After); ctx.Err() == nil {
		s.recordLateCopy(sent)
	}
}

func (r *recorder) recordLateCopy(sent LateCopy) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.LateCopies = append(r.history.LateCopies, sent)
}

func (s *lateCopySender) sendWrite(ctx context.Context, write AdminWrite) protocol.Code {
	var reply admin.ResultList[admin.Result]
	if code := s.callUntilFinal(ctx, write, &reply); len(reply.Results) == 0 {
		return code
	}
	return reply.Results[0].Code
}

// callUntilFinal repeats call at random brokers until its code is final, or ctx ends.
func (s *lateCopySender) callUntilFinal(ctx context.Context, call AdminWrite, reply any) protocol.Code {
	for {
		// A very short timeout leaves an attempt under way, which is a late copy too.
		timeout := replyTimeout
		if drawPercent(s.random, 10) {
			timeout = drawDuration(s.random, 0, 40*time.Millisecond)
		}
		if code := s.callOnce(ctx, call, timeout, reply); !code.Retryable() || sleep.For(ctx, retryInterval) != nil {
			return code
		}
	}
}

func (s *lateCopySender) callOnce(ctx context.Context, call AdminWrite, timeout time.Duration, reply any) protocol.Code {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	address := drawElement(s.random, s.brokers).(*adminEndpoint).node.AdminAddress
	request, err := http.NewRequestWithContext(ctx, call.Method, "https://"+address+call.Path, bytes.NewReader(call.Body))
	if err != nil {
		return protocol.CodeMalformed
	}
	request.Header.Set("Authorization", "Bearer "+s.adminToken)
	request.Header.Set(admin.HeaderCallID, call.CallID)
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return protocol.CodeUnknown
	}
	defer response.Body.Close()
	var failure protocol.Error
	if response.StatusCode != http.StatusOK {
		reply = &failure
	}
	if json.NewDecoder(response.Body).Decode(reply) != nil {
		return protocol.CodeUnknown
	}
	return failure.Reason
}

func (c *checker) checkLateCopies() {
	for _, sent := range c.LateCopies {
		if write := sent.Write; sent.Code != write.Code || sent.Before != sent.After || sent.Before.Account != write.Account {
			c.report(RuleLateCopy, "%s %s returned %v, and its copy returned %v and changed %+v to %+v", write.Path, write.Body, write.Code, sent.Code, sent.Before, sent.After)
		} else if sent.ClusterBefore != sent.ClusterAfter {
			c.report(RuleLateCopy, "the copy of %s %s %s changed %+v to %+v", write.Method, write.Path, write.Body, sent.ClusterBefore, sent.ClusterAfter)
		}
	}
}
