package replica

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

// A snapshot has its own connection, so that it delays no message: a frame with
// the core.SnapshotOffer, the bytes of the file, and one byte in return once
// the receiver has synced and processed them.
const (
	// snapshotTimeout limits each read or write, not the whole transfer.
	snapshotTimeout = 15 * time.Second
	maxOfferSize    = 64 << 10
)

func (n *Node) streamSnapshot(offer core.SnapshotOffer) error {
	return n.store.ReadSnapshot(offer.Snapshot.File, func(content io.Reader) error {
		conn, err := n.dialPeer(offer.To.Node(), true, snapshotTimeout)
		if err != nil {
			return err
		}
		defer conn.close()
		if err := writeFrame(conn, codec.Append(startFrame(nil), &offer)); err != nil {
			return err
		}
		size, err := io.Copy(conn, content)
		if n.metrics.sentBytes.Add(float64(size)); err != nil {
			return err
		}
		_, err = io.ReadFull(conn, make([]byte, 1))
		return err
	})
}

// limitedSource copies exactly size bytes from input.
type limitedSource struct {
	input io.Reader
	size  int64
}

func (s limitedSource) WriteTo(output io.Writer) (int64, error) {
	return io.CopyN(output, s.input, s.size)
}

func (n *Node) receiveSnapshot(conn *connection) error {
	conn.timeout = snapshotTimeout
	var offer core.SnapshotOffer
	if err := readValue(conn, &offer, maxOfferSize); err != nil {
		return err
	}
	expected := offer.Snapshot.File
	if freeSpace, err := n.store.GetFreeSpace(); err == nil && (freeSpace < expected.Size || freeSpace-expected.Size < n.config.MinFreeSpace) {
		err = fmt.Errorf("snapshot of group %d needs %d free bytes, and the disk has %d", offer.Group, expected.Size+n.config.MinFreeSpace, freeSpace)
		n.step(func() { n.core.RecordSnapshotFailure(offer.Group, err) })
		return err
	}
	file, err := n.store.SaveSnapshot(limitedSource{conn, int64(expected.Size)})
	if err != nil {
		return fmt.Errorf("receive snapshot of group %d: %w", offer.Group, err)
	}
	if file.Checksum != expected.Checksum {
		return errors.Join(
			fmt.Errorf("snapshot of group %d arrived with checksum %x, expected %x", offer.Group, file.Checksum, expected.Checksum),
			n.store.RemoveSnapshot(file))
	}
	offer.Snapshot.File = file
	n.step(func() { n.core.ReceiveSnapshot(offer) })
	_, err = conn.Write([]byte{0})
	return err
}
