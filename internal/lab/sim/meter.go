package sim

import (
	"time"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/wal"
)

// meter adds up the prices of what one process has done since its last bill.
// The types below charge it for the calls that a peer makes through them.
type meter struct{ charged time.Duration }

func (m *meter) charge(cost time.Duration) { m.charged += cost }

type meteredSignatures struct {
	*meter
	backend sig.Backend
}

func (m meteredSignatures) Sign(k *sig.PrivateKey, message []byte) []byte {
	m.charge(priceSign)
	return m.backend.Sign(k, message)
}

func (m meteredSignatures) Verify(s sig.Signed) bool {
	m.charge(priceVerify)
	return m.backend.Verify(s)
}

func (m meteredSignatures) VerifyAll(batch []sig.Signed) bool {
	if len(batch) > 1 {
		m.charge(priceBatch + times(len(batch), priceBatchedItem))
	} else {
		m.charge(times(len(batch), priceVerify))
	}
	return m.backend.VerifyAll(batch)
}

type meteredBeacons struct {
	*meter
	suite beacon.Suite
}

func (m meteredBeacons) Sign(k beacon.KeyShare, network [32]byte, epoch uint64) []byte {
	m.charge(priceBLSSign)
	return m.suite.Sign(k, network, epoch)
}

func (m meteredBeacons) VerifyShare(g beacon.Group, index int, network [32]byte, epoch uint64, share []byte) bool {
	m.charge(priceBLSCheck + times(g.Threshold(), priceBLSKey))
	return m.suite.VerifyShare(g, index, network, epoch, share)
}

func (m meteredBeacons) Combine(g beacon.Group, shares map[int][]byte) ([]byte, error) {
	m.charge(times(g.Threshold(), priceBLSAggregate))
	return m.suite.Combine(g, shares)
}

func (m meteredBeacons) Verify(g beacon.Group, network [32]byte, epoch uint64, value []byte) bool {
	m.charge(priceBLSCheck)
	return m.suite.Verify(g, network, epoch, value)
}

type meteredLog struct {
	*meter
	*wal.Log
	unsynced int // bytes appended since the last sync began
}

func (m *meteredLog) Append(epoch uint64, record []byte) (int64, error) {
	m.charge(times(len(record), priceByteLogged))
	m.unsynced += len(record)
	return m.Log.Append(epoch, record)
}
