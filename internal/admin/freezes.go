package admin

import (
	"time"

	"github.com/novellastream/chunkpay/payword"
)

const (
	// PathFreezes takes Freeze items in a POST, and answers a GET with a FreezePage.
	PathFreezes = "/v1/freezes"
	// MaxFreezesPerPage is the limit on FreezePage.Freezes.
	MaxFreezesPerPage = 500
)

// FreezePage is a part of the frozen accounts, which are ordered by shard and then by ID.
type FreezePage struct {
	Freezes []FrozenAccount `json:"freezes"`
	// Next is the parameter after of the next page, or nil on the last one.
	Next *payword.AccountID `json:"next,omitempty"`
}

// FrozenAccount describes the last freeze of an account. If the brokers' history no longer has that, only Account is set.
type FrozenAccount struct {
	Account  payword.AccountID `json:"account_id"`
	FrozenAt time.Time         `json:"frozen_at,omitzero"`
	Operator string            `json:"operator,omitempty"`
	// Reason is empty after an erasure.
	Reason string `json:"reason,omitempty"`
}

// FreezeQuery selects at most Limit frozen accounts of Shard, from the first one or else from the one after After.
type FreezeQuery struct {
	Shard uint16
	After *payword.AccountID
	Limit int
}
