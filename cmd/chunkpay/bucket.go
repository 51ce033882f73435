package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/bundle"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/bucket"
)

func init() { registerCommand(newBucketCommand) }

func newBucketCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "bucket",
		GroupID: groupCluster,
		Short:   "Manage the off-site copy of the archive and the keys, in S3-compatible storage",
		Long: "Manage the off-site copy that `backup --archive s3://BUCKET/PREFIX` writes, and that `restore` reads.\n" +
			"The store is named by AWS_ENDPOINT_URL and AWS_REGION, and the credentials by AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.",
		Example: "  chunkpay bucket create-key --recovery-key recovery.key\n  chunkpay bucket upload-keys --archive s3://backups/prod",
	}
	command.AddCommand(newCreateKeyCommand(), newUploadKeysCommand(), newDownloadKeysCommand(), newDownloadArchiveCommand())
	return command
}

func addRecoveryKeyFlag(command *cobra.Command) {
	command.Flags().String("recovery-key", "", "`file` with the private key that decrypts the bucket")
}

func addBucketFlag(command *cobra.Command) {
	command.Flags().String("archive", "", "the bucket, as `s3://BUCKET/PREFIX`")
	command.Flag("archive").Value = locationValue{command.Flag("archive").Value}
}

// loadWriterKey returns the key with name, which is keystore.IndexName or keystore.SealName.
func loadWriterKey(settings *config.Cluster, name string) (bucket.WriterKey, error) {
	recipient, signingKey, err := settings.LoadBucketKey(name)
	if err != nil {
		return bucket.WriterKey{}, err
	}
	return bucket.NewWriterKey(recipient, signingKey)
}

// bucketReader is the bucket of --archive, with the key of --recovery-key.
type bucketReader struct {
	command *cobra.Command
	store   bucket.Store
	key     bucket.RecoveryKey
}

func openBucketReader(command *cobra.Command) (r bucketReader, err error) {
	r.command = command
	if r.store, err = openBucket(command); err != nil {
		return r, err
	}
	path := command.Flag("recovery-key").Value.String()
	if path == "" {
		return r, errors.New("--recovery-key is required to read a bucket")
	}
	r.key, err = bucket.ReadRecoveryKey(path)
	return r, err
}

func openBucket(command *cobra.Command) (bucket.Store, error) {
	store, err := bucket.OpenStore(command.Flag("archive").Value.String())
	if err != nil {
		return nil, fmt.Errorf("--archive: %w", err)
	}
	return store, nil
}

// downloadKeys creates the cluster directory.
func (r bucketReader) downloadKeys() error {
	content, sealedAt, err := bucket.DownloadSealed(r.command.Context(), r.store, r.key)
	if err == nil {
		err = bundle.UnpackKeys(content, getDirectory(r.command))
	}
	if err == nil {
		r.command.PrintErrf("%s has the configuration and the keys that were uploaded at %s.\n", getDirectory(r.command), sealedAt.UTC().Format(time.RFC3339))
	}
	return err
}

// getStagingDirectory returns where a download stays until it becomes the working copy.
func getStagingDirectory(command *cobra.Command) string {
	return filepath.Clean(getArchiveDirectory(command)) + ".download"
}

// downloadArchive creates the staging directory, and returns the damage that acceptsDamage has let pass.
func (r bucketReader) downloadArchive(acceptsDamage bool) (damage []string, _ error) {
	workingCopy, staging := getArchiveDirectory(r.command), getStagingDirectory(r.command)
	if entries, _ := os.ReadDir(workingCopy); len(entries) > 0 {
		return nil, fmt.Errorf("the working copy %s exists, and is normally ahead of its bucket. Use it as --archive, or move it away", workingCopy)
	}
	if err := errors.Join(os.RemoveAll(staging), durable.MakeDirectory(staging)); err != nil {
		return nil, err
	}
	damage, err := bucket.Download(r.command.Context(), r.store, r.key, staging, acceptsDamage)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(staging))
	}
	return damage, nil
}

// publishDownload makes the staging directory the working copy.
func publishDownload(command *cobra.Command) error {
	workingCopy := filepath.Clean(getArchiveDirectory(command))
	_ = os.Remove(workingCopy) // It is empty or missing, or else the rename fails.
	if err := os.Rename(getStagingDirectory(command), workingCopy); err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(workingCopy))
}

func newCreateKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create-key",
		Short: "Create the recovery key, the only key that reads the bucket",
		Long: "Create the recovery key in a new file, or use the key that the file has, such as one of `age-keygen -pq`.\n" +
			"The cluster directory gets only its public part, and two signing keys that are derived from it.",
		Example: "  chunkpay bucket create-key --recovery-key recovery.key",
		Args:    cobra.NoArgs,
	}
	addRecoveryKeyFlag(command)
	replaces := command.Flags().Bool("replace", false, "replace the cluster's recovery key, after which the backup needs a new prefix")
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := loadCluster(command)
		path := command.Flag("recovery-key").Value.String()
		if err != nil {
			return err
		} else if path == "" {
			return errors.New("--recovery-key is required, and names the file to create")
		} else if _, _, err := settings.LoadBucketKey(keystore.IndexName); err == nil && !*replaces {
			return errors.New("the cluster has a recovery key already, which its bucket needs. To start a new prefix with another key, pass --replace")
		}
		key, err := readOrCreateRecoveryKey(path)
		if err != nil {
			return err
		}
		indexKey := key.DeriveIndexKey()
		if err := settings.ReplaceBucketKeys(indexKey.Recipient.String(), indexKey.SigningKey, key.DeriveSealKey().SigningKey); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "The recovery key is in %s. Store it away from the cluster and the bucket, since nothing else decrypts the backup.\n"+
			"Next, run `chunkpay bucket upload-keys`, and send the backup its bundle.\n", path)
		return nil
	}
	return command
}

func readOrCreateRecoveryKey(path string) (bucket.RecoveryKey, error) {
	key, err := bucket.ReadRecoveryKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if key, err = bucket.GenerateRecoveryKey(); err != nil {
		return key, err
	}
	return key, keystore.Files(filepath.Dir(path)).CreateFile(filepath.Base(path), key.Encode())
}

func newUploadKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "upload-keys",
		Short:   "Upload the configuration and every key of the cluster, encrypted to the recovery key",
		Long:    "Upload the configuration and every key of the cluster, encrypted to the recovery key. Repeat it after each change of them.",
		Example: "  chunkpay bucket upload-keys --archive s3://backups/prod",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := loadCluster(command)
			if err != nil {
				return err
			}
			store, storeErr := openBucket(command)
			key, keyErr := loadWriterKey(settings, keystore.SealName)
			content, digest, packErr := bundle.PackKeys(settings)
			if err := errors.Join(storeErr, keyErr, packErr); err != nil {
				return err
			}
			if err := bucket.UploadSealed(command.Context(), store, key, content); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Uploaded %s and the keys to %s.\n", config.FileName, store.FormatURL(""))
			return bundle.RecordUpload(settings, digest)
		},
	}
	addBucketFlag(command)
	return command
}

func newDownloadKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "download-keys",
		Short:   "Create a cluster directory from the configuration and the keys in the bucket",
		Example: "  chunkpay bucket download-keys --dir prod --archive s3://backups/prod --recovery-key recovery.key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			reader, err := openBucketReader(command)
			if err != nil {
				return err
			}
			return reader.downloadKeys()
		},
	}
	addBucketFlag(command)
	addRecoveryKeyFlag(command)
	return command
}

func newDownloadArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "download-archive",
		Short:   "Verify the bucket, and create the working copy of its archive",
		Example: "  chunkpay bucket download-archive --archive s3://backups/prod --recovery-key recovery.key --working-copy copy",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			reader, err := openBucketReader(command)
			if err == nil {
				_, err = reader.downloadArchive(false)
			}
			if err == nil {
				err = errors.Join(archive.CheckExists(getStagingDirectory(command), false), publishDownload(command))
			}
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Downloaded the archive to %s.\n", getArchiveDirectory(command))
			}
			return err
		},
	}
	addBucketFlag(command)
	addRecoveryKeyFlag(command)
	addWorkingCopyFlag(command)
	return command
}
