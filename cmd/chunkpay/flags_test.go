package main

import (
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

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
