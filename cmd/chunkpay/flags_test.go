package main

import (
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestEveryFlagForAPathRefusesAURL(t *testing.T) {
	pathPattern := regexp.MustCompile(`(?i)\b(dir|director(y|ies)|file|disk|archive|output)\b`)
	// These flags mention a file or a directory, but take something else.
	otherNames := []string{"title-url", "titles-url", "base-url", "gateway-url"}
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			mentionsPath := pathPattern.MatchString(flag.Name + " " + flag.Usage)
			if !mentionsPath || !strings.HasPrefix(flag.Value.Type(), "string") || slices.Contains(otherNames, flag.Name) {
				return
			}
			if strings.Contains(flag.Usage, "s3://BUCKET/PREFIX") {
				checkBucketFlag(t, command, flag)
				return
			}
			if flag.Value.Set("s3://bucket/path") == nil {
				t.Errorf("%s --%s accepts a URL; its usage needs the placeholder `file` or `directory`", command.CommandPath(), flag.Name)
			}
			testutil.RequireNoError(t, flag.Value.Set("local/path"))
		})
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}

// checkBucketFlag checks a flag that documents a bucket. It must take no URL for a local path.
func checkBucketFlag(t *testing.T, command *cobra.Command, flag *pflag.Flag) {
	for _, other := range []string{"gs://bucket/path", "s3:/bucket/path", " s3://bucket/path"} {
		if flag.Value.Set(other) == nil {
			t.Errorf("%s --%s accepts %q", command.CommandPath(), flag.Name, other)
		}
	}
	testutil.RequireNoError(t, flag.Value.Set("s3://bucket/path"))
	testutil.RequireEqual(t, "use of a bucket by "+command.CommandPath(), hasBucket(command), true)
}

func TestUntilNeedsATimeZone(t *testing.T) {
	expected := time.Date(2027, 3, 1, 14, 5, 0, 0, time.UTC)
	for _, text := range []string{"2027-03-01T14:05:00Z", "2027-03-01 14:05:00.000z ", "2027-03-01T09:05-05:00"} {
		testutil.RequireEqual(t, text, testutil.Must(parseUntil(text)).UTC(), expected)
	}
	for _, text := range []string{"", "2027-03-01T14:05:00", "2027-03-01", "14:05", "0001-01-01T00:00:00Z"} {
		if until, err := parseUntil(text); err == nil {
			t.Errorf("parseUntil(%q) = %v, expected an error", text, until)
		}
	}
}

func TestURLInTheEnvironmentCreatesNoDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("CHUNKPAY_DIR", "s3://bucket/cluster")
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetArgs([]string{"init"})
	if err := root.Execute(); err == nil || !strings.Contains(err.Error(), "is a URL") {
		t.Errorf("init returned %v, expected the refusal of a URL", err)
	}
	testutil.RequireEqual(t, "created file count", len(testutil.Must(os.ReadDir("."))), 0)
}
