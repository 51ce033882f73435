// Package deploy embeds the systemd units, which `chunkpay join --service` installs.
package deploy

import "embed"

// Units holds the files *.service.
//
//go:embed *.service
var Units embed.FS
