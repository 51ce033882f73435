package main

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/bucket"
)

// addArchiveFlag adds the flag --archive, which getArchiveDirectory reads.
func addArchiveFlag(command *cobra.Command) {
	command.Flags().String("archive", "", "archive `directory` (default: archive in the cluster directory)")
}

// locationValue is the value of a flag that names a local directory or a bucket.
type locationValue struct{ pflag.Value }

func (v locationValue) Set(text string) error {
	if bucket.IsURL(text) {
		return v.Value.Set(text)
	}
	return pathValue(v).Set(text)
}

// addArchiveOrBucketFlags is addArchiveFlag for a command that also accepts a bucket.
func addArchiveOrBucketFlags(command *cobra.Command) {
	command.Flags().String("archive", "", "`location` of the archive: a directory, or s3://BUCKET/PREFIX (default: archive in the cluster directory)")
	command.Flag("archive").Value = locationValue{command.Flag("archive").Value}
	addWorkingCopyFlag(command)
}

func addWorkingCopyFlag(command *cobra.Command) {
	command.Flags().String("working-copy", "", "local `directory` of the archive of a bucket (default: archive in the cluster directory)")
}

func hasBucket(command *cobra.Command) bool {
	return bucket.IsURL(command.Flag("archive").Value.String())
}

// checkBucketFlags refuses the flags with names unless --archive is a bucket.
func checkBucketFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		if !hasBucket(command) && command.Flags().Changed(name) {
			return errors.New("--" + name + " requires --archive s3://BUCKET/PREFIX")
		}
	}
	return nil
}

// getArchiveDirectory returns the directory of --archive, or the working copy of its bucket.
func getArchiveDirectory(command *cobra.Command) string {
	name := "archive"
	if hasBucket(command) {
		name = "working-copy"
	}
	return cmp.Or(command.Flag(name).Value.String(), filepath.Join(getDirectory(command), "archive"))
}

// openArchive opens the archive for reading.
func openArchive(command *cobra.Command) (*archive.Archive, error) {
	settings, err := loadCluster(command)
	if err != nil {
		return nil, err
	}
	stored, err := archive.Open(getArchiveDirectory(command), settings.ID)
	if err != nil {
		return nil, err
	}
	return stored, stored.CheckShardCount(settings.ShardCount)
}

// updateArchive calls update with the archive in directory locked for writing.
func updateArchive(command *cobra.Command, directory string, update func(*archive.Writer) error) error {
	settings, err := loadCluster(command)
	if err != nil {
		return err
	}
	writer, err := archive.OpenWriter(directory, settings.ID, settings.ShardCount)
	if err != nil {
		return err
	}
	return errors.Join(update(writer), writer.Close())
}
