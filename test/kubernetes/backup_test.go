package kubernetes_test

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
)

// checkBackup reads the backup's pod as the controller creates it, and has this release parse the arguments of its containers.
func checkBackup(c controlPlane) {
	const bucketValue, pod = "backup.bucket=s3://backups/prod", "pod/pay-backup-0"
	c.applyChart(repositoryDirectory, bucketValue+",backup.recoverySecret=recovery")
	c.waitForField(pod, ".spec.initContainers[*].name", "join download")
	testutil.RequireEqual(c, "mounts of the backup", c.readField(pod, ".spec.containers[0].volumeMounts[*].name"), "cluster")
	testutil.RequireEqual(c, "source of the variables", c.readField(pod, ".spec.containers[0].envFrom[0].secretRef.name"), "chunkpay-backup-environment")
	testutil.RequireEqual(c, "size of the volume", c.readField("pvc/cluster-pay-backup-0", ".spec.resources.requests.storage"), "500Gi")
	for _, container := range []string{"initContainers[1]", "containers[0]"} {
		var arguments []string
		testutil.RequireNoError(c, json.Unmarshal([]byte(c.readField(pod, ".spec."+container+".args")), &arguments))
		testutil.RequireEqual(c, "presence of the bucket in "+container, slices.Contains(arguments, "--archive=s3://backups/prod"), true)
		usage := c.runCommand(clustertest.BuildExecutable(c), append(arguments, "--help")...)
		testutil.RequireEqual(c, "the command of "+container+" has a working copy", strings.Contains(usage, "--working-copy"), true)
	}

	c.applyChart(repositoryDirectory, bucketValue+",backup.stopped=true")
	c.waitForOutput("", "kubectl", "get", pod, "--ignore-not-found", "--output=name")
	c.applyChart(repositoryDirectory, bucketValue)
	c.waitForField(pod, ".spec.initContainers[*].name", "join")
	testutil.RequireEqual(c, "volumes without the recovery key", c.readField(pod, ".spec.volumes[*].name"), "cluster bundles")
}
