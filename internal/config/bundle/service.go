package bundle

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"

	"github.com/novellastream/chunkpay/deploy"
	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
)

const (
	unitDirectory = "/etc/systemd/system"
	// unitExecutable is the path of the binary in the units of deploy/.
	unitExecutable = "/usr/local/bin/chunkpay"
)

// Service is the systemd service of a node.
type Service struct {
	// Name is what systemctl takes, and unitFile the file of deploy/ that defines it.
	Name, unitFile string
	// User owns Directory, the cluster directory.
	User, Directory string
}

// DescribeService returns the service of node. Each public role has a user of its own.
func DescribeService(node config.Identity) Service {
	name := "chunkpay-" + string(node.Role)
	service := Service{Name: name, unitFile: name + ".service", User: "chunkpay"}
	if node.Role == config.RoleBroker || node.Role == config.RoleGateway {
		service.Name, service.unitFile = fmt.Sprintf("%s@%d", name, node.ID), name+"@.service"
	}
	if isPublic(node.Role) {
		service.User = name
	}
	service.Directory = "/var/lib/" + service.User
	return service
}

// InstallService installs the bundle in the directory of its service, creates the
// user and the unit, and starts the service unless it is running. It needs root.
func (r *Reader) InstallService() error {
	service := DescribeService(r.Node)
	if _, err := exec.LookPath("systemctl"); err != nil || os.Geteuid() != 0 {
		return errors.New("--service needs systemd and the user root")
	}
	if _, err := user.Lookup(service.User); err != nil {
		if err := runProgram("useradd", "--system", "--shell", "/usr/sbin/nologin", service.User); err != nil {
			return err
		}
	}
	if err := durable.MakeDirectory(service.Directory); err != nil {
		return err
	}
	if err := runProgram("chown", service.User+":", service.Directory); err != nil {
		return err
	}
	if err := r.Install(service.Directory); err != nil {
		return err
	}
	unit, unitErr := deploy.Units.ReadFile(service.unitFile)
	executable, executableErr := os.Executable()
	if err := errors.Join(unitErr, executableErr); err != nil {
		return err
	}
	unit = bytes.ReplaceAll(unit, []byte(unitExecutable), []byte(executable))
	if err := os.WriteFile(filepath.Join(unitDirectory, service.unitFile), unit, 0o644); err != nil {
		return err
	}
	if err := runProgram("systemctl", "daemon-reload"); err != nil {
		return err
	}
	return runProgram("systemctl", "enable", "--now", service.Name)
}

func runProgram(name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", command, err, bytes.TrimSpace(output))
	}
	return nil
}
