package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/bucket"
)

// lastUploadTimeout limits the upload of a backup that has been told to stop.
const lastUploadTimeout = time.Minute

// updateMirroredArchive calls update with the locked archive, and with its mirror if --archive is a bucket.
func updateMirroredArchive(command *cobra.Command, update func(*archive.Writer, *bucket.Mirror) error) error {
	if err := checkBucketFlags(command, "working-copy"); err != nil {
		return err
	} else if !hasBucket(command) {
		return updateArchive(command, getArchiveDirectory(command), func(writer *archive.Writer) error { return update(writer, nil) })
	}
	settings, err := loadCluster(command)
	if err != nil {
		return err
	}
	key, err := loadWriterKey(settings, keystore.IndexName)
	if err != nil {
		return err
	}
	store, err := openBucket(command)
	if err != nil {
		return err
	}
	return updateArchive(command, getArchiveDirectory(command), func(writer *archive.Writer) error {
		mirror, err := bucket.NewMirror(writer, store, key)
		if err != nil {
			return err
		}
		return update(writer, mirror)
	})
}

// uploadArchive brings the bucket of mirror up to date, unless that is nil. If ctx has ended, it has lastUploadTimeout.
func uploadArchive(ctx context.Context, mirror *bucket.Mirror) error {
	if mirror == nil {
		return nil
	}
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), lastUploadTimeout)
		defer cancel()
	}
	if err := mirror.Sync(ctx); err != nil {
		return fmt.Errorf("the working copy is updated, but the bucket is not: %w", err)
	}
	return nil
}
