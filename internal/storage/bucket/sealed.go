package bucket

import (
	"context"
	"fmt"
	"time"
)

// UploadSealed stores content, which holds the cluster's keys, in place of any earlier copy.
// key is the result of [RecoveryKey.DeriveSealKey]. It never replaces a copy that another key has signed.
func UploadSealed(ctx context.Context, store Store, key WriterKey, content []byte) error {
	log := recordLog{store, keysPrefix, key}
	sequences, err := log.listSequences(ctx)
	if err != nil {
		return err
	}
	header := recordHeader{Sequence: 1, Time: time.Now()}
	var earlierKeys []string
	for _, sequence := range sequences {
		if _, err := log.readRecord(ctx, sequence); err != nil {
			return fmt.Errorf("%w. Use another prefix, or delete that object if it belongs to this cluster", err)
		}
		header.Sequence = sequence + 1
		earlierKeys = append(earlierKeys, log.formatKey(sequence))
	}
	if _, err := log.createRecord(ctx, &header, content); err != nil {
		return err
	}
	return store.Delete(ctx, earlierKeys)
}

// DownloadSealed returns the content of the last UploadSealed, and its time.
func DownloadSealed(ctx context.Context, store Store, key RecoveryKey) (content []byte, sealedAt time.Time, _ error) {
	log := recordLog{store, keysPrefix, key.DeriveSealKey()}
	sequences, err := log.listSequences(ctx)
	if err != nil {
		return nil, sealedAt, err
	} else if len(sequences) == 0 {
		return nil, sealedAt, fmt.Errorf("%s is missing: the prefix is wrong, or `chunkpay bucket upload-keys` has not run", store.FormatURL(keysPrefix))
	}
	sealed, err := log.readRecord(ctx, sequences[len(sequences)-1])
	if err != nil {
		return nil, sealedAt, err
	}
	content, err = key.decryptContent(sealed.payload)
	return content, sealed.Time, err
}
