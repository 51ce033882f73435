package kubernetes_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
)

const (
	brokerCount = 4
	chartPath   = "deploy/helm/chunkpay"
)

var repositoryDirectory = testutil.Must(filepath.Abs("../.."))

// applyChart installs or upgrades to the chart in the source tree sourceDirectory.
func (c controlPlane) applyChart(sourceDirectory, values string) {
	c.Helper()
	c.runCommand("helm", "upgrade", "--install", "pay", filepath.Join(sourceDirectory, chartPath),
		"--set", fmt.Sprintf("image.repository=chunkpay,broker.count=%d,%s", brokerCount, values))
}

func formatPodName(id int) string { return fmt.Sprint("pod/pay-broker-", id) }

// markReady waits for the broker's pod of the current template, and makes it ready since readyTime.
func (c controlPlane) markReady(id int, readyTime time.Time) {
	c.Helper()
	const imagePath = ".spec.containers[0].image"
	c.waitForField(formatPodName(id), imagePath, c.readField("statefulset/pay-broker", ".spec.template"+imagePath))
	c.setReadiness(id, "True", readyTime)
}

func (c controlPlane) setReadiness(id int, status string, changeTime time.Time) {
	c.Helper()
	c.runCommand("kubectl", "patch", formatPodName(id), "--subresource=status", "--patch", fmt.Sprintf(
		`{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": %q}]}}`, status, changeTime.UTC().Format(time.RFC3339)))
}

func (c controlPlane) readSeconds(object, path string) int {
	seconds, _ := strconv.Atoi(c.readField(object, path)) // An absent field is 0.
	return seconds
}

func TestChart(t *testing.T) {
	directory := startControlPlane(t).directory
	for _, step := range []struct {
		name string
		run  func(controlPlane)
	}{
		{"an upgrade never stops a second broker", checkBrokerUpgrade},
		{"pods outlast the caches of their addresses", checkDelays},
		{"the STUN service keeps the viewers' addresses on two ports", checkSTUN},
		{"brokers get the zones of their nodes", checkZones},
		{"brokers trust the private authority of the identity provider", checkStaffAuthority},
		{"a restored disk bypasses the Secret", checkRestore},
		{"the backup keeps its volume, and needs the recovery key only for a download", checkBackup},
	} {
		t.Run(step.name, func(t *testing.T) { step.run(controlPlane{t, directory}) })
	}
}

func checkBrokerUpgrade(c controlPlane) {
	longAgo := time.Now().Add(-time.Hour)
	c.runCommand("git", "-C", repositoryDirectory, "archive", "--output", filepath.Join(c.directory, "chart.tar"), clustertest.PreviousRelease, chartPath)
	c.runCommand("tar", "-xf", "chart.tar")
	c.applyChart(c.directory, "image.tag=old")
	for id := 1; id <= brokerCount; id++ {
		c.markReady(id, longAgo)
	}
	c.setReadiness(2, "False", time.Now())
	c.waitForField("poddisruptionbudget/pay-broker", ".status.currentHealthy", fmt.Sprint(brokerCount-1))
	// This is the changelog's upgrade step. Helm cannot remove the default that the API server has stored.
	c.runCommand("kubectl", "patch", "statefulset/pay-broker", "--patch", `{"spec":{"updateStrategy":{"type":"OnDelete","rollingUpdate":null}}}`)
	c.applyChart(repositoryDirectory, "image.tag=new")
	c.waitForField("statefulset/pay-broker", ".status.observedGeneration", c.readField("statefulset/pay-broker", ".metadata.generation"))
	requireOldCount := func(expected int) {
		c.Helper()
		testutil.RequireEqual(c, "count of pods with the old image", strings.Count(c.readField("pods", ".items[*].spec.containers[0].image"), ":old"), expected)
	}
	requireOldCount(brokerCount)

	readOutput := c.startProcess(filepath.Join(repositoryDirectory, "deploy/helm/roll-brokers.sh"), "pay")
	for replacedCount, id := range []int{2, 1, 3, 4} {
		testutil.WaitUntil(c, waitTimeout, fmt.Sprintf("the script waits for broker %d", id), func() bool {
			_, rest, _ := strings.Cut(readOutput(), fmt.Sprintf("Replacing pay-broker-%d.", id))
			return strings.Contains(rest, "Waiting: 3 of 4")
		})
		requireOldCount(brokerCount - replacedCount - 1)
		c.markReady(id, longAgo)
	}
	testutil.WaitUntil(c, waitTimeout, "the script ends", func() bool { return strings.HasSuffix(readOutput(), "Every broker is current.") })
}

func checkDelays(c controlPlane) {
	const nameCacheSeconds, balancerCheckSeconds, drainSeconds = 30, 10, 20
	if seconds := c.readSeconds("statefulset/pay-broker", ".spec.minReadySeconds"); seconds <= nameCacheSeconds {
		c.Errorf("minReadySeconds of the brokers is %d, expected more than %d", seconds, nameCacheSeconds)
	}
	delay := c.readSeconds("deployment/pay-gateway", ".spec.template.spec.containers[0].lifecycle.preStop.sleep.seconds")
	if grace := c.readSeconds("deployment/pay-gateway", ".spec.template.spec.terminationGracePeriodSeconds"); delay <= balancerCheckSeconds || grace <= delay+drainSeconds {
		c.Errorf("a gateway gets SIGTERM after %d s and SIGKILL after %d s, expected more than %d s and a further %d s", delay, grace, balancerCheckSeconds, drainSeconds)
	}
}

func checkSTUN(c controlPlane) {
	testutil.RequireEqual(c, "traffic policy", c.readField("service/pay-stun", ".spec.externalTrafficPolicy"), "Local")
	testutil.RequireEqual(c, "protocols", c.readField("service/pay-stun", ".spec.ports[*].protocol"), "UDP UDP")
	defaultPorts := strings.Trim(fmt.Sprint(config.NewSTUN("").Ports), "[]")
	testutil.RequireEqual(c, "ports, which are those of init", c.readField("service/pay-stun", ".spec.ports[*].port"), defaultPorts)
}

func checkStaffAuthority(c controlPlane) {
	c.applyChart(repositoryDirectory, "staff.authorityConfigMap=authority")
	readPodField := func(path string) string { return c.readField("statefulset/pay-broker", ".spec.template.spec"+path) }
	testutil.RequireEqual(c, "ConfigMap", readPodField(`.volumes[?(@.name=="staff-authority")].configMap.name`), "authority")
	testutil.RequireEqual(c, "SSL_CERT_DIR", readPodField(`.containers[0].env[?(@.name=="SSL_CERT_DIR")].value`), "/staff-authority")
	testutil.RequireEqual(c, "mount", readPodField(`.containers[0].volumeMounts[?(@.name=="staff-authority")].mountPath`), "/staff-authority")
}

// checkRestore runs the init container's command on this host, with a bundle that no Secret could hold.
func checkRestore(c controlPlane) {
	const container, snapshotPath = ".spec.template.spec.initContainers[0]", "data/broker-1/snapshots/large"
	c.applyChart(repositoryDirectory, "broker.restore=true")
	testutil.RequireEqual(c, "stdin and stdinOnce", c.readField("statefulset/pay-broker", container+"['stdin','stdinOnce']"), "true true")
	var arguments []string
	testutil.RequireNoError(c, json.Unmarshal([]byte(c.readField("statefulset/pay-broker", container+".args")), &arguments))

	executable, snapshot := clustertest.BuildExecutable(c), make([]byte, 4<<20)
	testutil.Must(rand.Read(snapshot))
	c.runCommand(executable, "init", "--dir", "operator")
	testutil.RequireNoError(c, os.WriteFile(filepath.Join(c.directory, "operator", snapshotPath), snapshot, 0o600))
	join := c.buildCommand(executable, append(arguments, "--dir", "volume")...)
	join.Stdin = strings.NewReader(c.runCommand(executable, "bundle", "broker-1", "--dir", "operator"))
	testutil.RequireNoError(c, join.Run())
	if !bytes.Equal(testutil.Must(os.ReadFile(filepath.Join(c.directory, "volume", snapshotPath))), snapshot) {
		c.Error("the installed snapshot differs from the restored one")
	}
}

// checkZones binds the pods to nodes, as a scheduler would. A script stands in for chunkpay, since no broker runs.
func checkZones(c controlPlane) {
	const spreadPath = ".spec.template.spec.topologySpreadConstraints[0].topologyKey"
	for _, object := range []string{"statefulset/pay-broker", "deployment/pay-gateway"} {
		testutil.RequireEqual(c, "spread of "+object, c.readField(object, spreadPath), "topology.kubernetes.io/zone")
	}
	var status strings.Builder
	for index, zone := range []string{"a", "b", "c", "a"} {
		for _, object := range []string{
			`{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "node%[1]d", "labels": {"topology.kubernetes.io/zone": %[2]q}}}`,
			`{"apiVersion": "v1", "kind": "Binding", "metadata": {"name": "pay-broker-%[1]d"}, "target": {"name": "node%[1]d"}}`,
		} {
			create := c.buildCommand("kubectl", "create", "--filename", "-")
			create.Stdin, create.Stderr = strings.NewReader(fmt.Sprintf(object, index+1, zone)), c.Output()
			testutil.RequireNoError(c, create.Run())
		}
		fmt.Fprintf(&status, "broker-%d  pay-broker-%d.pay-broker.default.svc:7100  up\n", 2*index+1, index+1)
	}
	const script = `chunkpay() { if [[ $1 == status ]]; then echo "$STATUS"; else echo "$*"; fi; }; export -f chunkpay; "$0" pay`
	output := c.runCommand("env", "STATUS="+status.String(), "bash", "-c", script, filepath.Join(repositoryDirectory, "deploy/helm/set-zones.sh"))
	testutil.RequireEqual(c, "commands", output, "broker set-zone 1 a\nbroker set-zone 3 b\nbroker set-zone 5 c\nbroker set-zone 7 a\n")
}
