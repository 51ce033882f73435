package logwriter

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestUnreadOutputDelaysOnlyOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer, startTime, line := New(output), time.Now(), strings.Repeat("a", 1023)+"\n"
		for range 1 + maxPendingSize/len(line) + 7 {
			testutil.Must(io.WriteString(writer, line))
		}
		testutil.RequireEqual(t, "duration of the writes", time.Since(startTime), stallTimeout)
		testutil.RequireEqual(t, "result of CheckOutput", writer.CheckOutput(), ErrStalled)

		go func() {
			writer.Flush()
			output.Close()
		}()
		var lines []string
		for scanner := bufio.NewScanner(reader); scanner.Scan(); {
			lines = append(lines, scanner.Text())
		}
		testutil.RequireEqual(t, "line count", len(lines), 1+maxPendingSize/len(line)+1)
		testutil.RequireEqual(t, "last line", lines[len(lines)-1], "7 lines were dropped, because the log was not read")
		testutil.RequireNoError(t, writer.CheckOutput())
	})
}
