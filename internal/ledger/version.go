package ledger

import (
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// A shard at an earlier version applies entries and writes snapshots exactly as the
// releases that know no later version, so their replicas can share a group. Every
// change to the state's behaviour or format must depend on a later version.

func init() { registerHandler((*Shard).upgrade) }

func (s *Shard) upgrade(upgrade *op.Upgrade, result *Result) protocol.Code {
	result.Duplicate = upgrade.Version <= s.version
	if result.Duplicate {
		return protocol.CodeOK
	}
	if s.version < op.Version2 {
		billing{s}.createEscrowFunds()
		if s.names.rowCount > 0 {
			s.plainNamesEnd = s.entryCount
			s.nameRevision = 1
		}
	}
	if s.version < op.Version3 && upgrade.Version >= op.Version3 {
		chargebacks{billing{s}}.recordEarlierCorrections()
	}
	if s.version < op.Version4 && upgrade.Version >= op.Version4 {
		s.writes.rotatedAt, s.appliedWrites.rotatedAt, s.refusedWrites.rotatedAt = s.servingTime, s.servingTime, s.servingTime
		s.endedSessions.rotatedAt = s.servingTime
		s.earlierAccountCount = s.accounts.rowCount
		s.version = op.Version4
		billing{s}.createTimelines()
	}
	if s.version == op.Version4 && upgrade.Version >= op.Version5 && s.hasChainsInEpoch() {
		// The current epoch may have skipped numbers between its chains, so it must get no chainCount.
		s.endEpochs()
	}
	if s.version < op.Version5 && upgrade.Version >= op.Version5 {
		s.startSessionTimeLimits()
		chargebacks{billing{s}}.updatePendingChargebacks()
	}
	s.version = upgrade.Version
	return protocol.CodeOK
}

// Version returns the version of the shard's state.
func (s *Shard) Version() uint16 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version
}

// Version returns the version of the state.
func (s *Snapshot) Version() uint16 { return s.version }
