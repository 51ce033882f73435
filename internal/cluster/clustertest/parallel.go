package clustertest

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// coresPerCluster lets a cluster meet its timeouts under the race detector.
const coresPerCluster = 4

// RunTests is the TestMain of a package whose parallel tests each start a cluster.
// It lowers the default of -parallel, which assumes one core per test.
func RunTests(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/coresPerCluster))); err != nil {
		panic(err)
	}
	m.Run()
}
