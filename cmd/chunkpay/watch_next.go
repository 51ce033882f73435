package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
)

// listWatchTitles returns first, followed by the options of each value of --next.
func listWatchTitles(command *cobra.Command, flags *watchFlags, first watch.Options, nextValues []string) ([]watch.Options, error) {
	if first.Stitching != nil && len(nextValues) > 0 {
		return nil, errors.New("--next cannot be combined with --stitched-url, which names the playlist of one title")
	}
	titles := []watch.Options{first}
	for _, value := range nextValues {
		next := first
		next.Name, next.TitleURL, _ = strings.Cut(value, "=")
		if err := manifest.ValidateName(next.Name); err != nil {
			return nil, fmt.Errorf("--next: %w", err)
		}
		if slices.ContainsFunc(titles, func(other watch.Options) bool { return other.Name == next.Name }) {
			return nil, fmt.Errorf("--next %s repeats a title", next.Name)
		}
		if next.TitleURL == "" && flags.titleURL != "" {
			return nil, fmt.Errorf("with --title-url, --next %s needs the form %[1]s=URL", next.Name)
		}
		if next.TitleURL == "" {
			cluster, err := loadCluster(command)
			if err != nil {
				return nil, err
			}
			next.TitleURL = origin.FormatTitleURL(cluster.OriginURL(), next.Name)
		}
		next.CacheDirectory = filepath.Join(filepath.Dir(first.CacheDirectory), next.Name)
		titles = append(titles, next)
	}
	return titles, nil
}
