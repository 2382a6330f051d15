package setup

import (
	"strings"
)

const (
	// PacmanServiceAddr has a privileged port, so that no other user can listen there in its place.
	PacmanServiceAddr = "127.0.0.1:914"
	pacmanSocket      = "slipway-pacman.socket"
	pacmanService     = "slipway-pacman.service"
	unitDir           = "/etc/systemd/system/"
)

const pacmanSocketUnit = `[Unit]
Description=Slipway's repositories, for programs that use libalpm

[Socket]
ListenStream=` + PacmanServiceAddr + `

[Install]
WantedBy=sockets.target
`

const pacmanServiceUnit = `[Unit]
Description=Slipway's repositories, for programs that use libalpm

[Service]
ExecStart=slipway hook libalpm /etc/slipway/pacman
CapabilityBoundingSet=
NoNewPrivileges=yes
PrivateDevices=yes
PrivateTmp=yes
ProtectHome=yes
ProtectSystem=full
`

// serviceURL returns a source's folder at the service. pacman refuses $arch on a machine that sets no architecture.
func serviceURL(s Source) string {
	architecture := "any"
	if strings.Contains(s.Path, "$arch") {
		architecture = "$arch"
	}
	return "http://" + PacmanServiceAddr + "/" + s.Name + "/" + architecture
}

func (p *plan) runsSystemd() bool { return p.root == "/" && p.exists("/run/systemd/system") }

// wantsService reports whether a source is for a machine that runs systemd. A package's empty root is taken to be.
func wantsService(p *plan, r *Request) bool {
	switch {
	case r.Service != nil:
		return *r.Service
	case p.root == "/":
		return p.runsSystemd()
	}
	return p.exists("/usr/lib/systemd/systemd") || (r.Offline && !p.exists(PacmanConfigFile))
}

func installPacmanService(p *plan) {
	p.write(unitDir+pacmanService, "# "+notice+"\n"+pacmanServiceUnit)
	p.write(unitDir+pacmanSocket, "# "+notice+"\n"+pacmanSocketUnit)
	if !p.runsSystemd() {
		// A package must install in a container too.
		p.steps = append(p.steps, "{ systemctl enable "+pacmanSocket+" && systemctl start "+pacmanSocket+" || true; }")
		return
	}
	p.afterwards = append(p.afterwards,
		command{args: []string{"systemctl", "daemon-reload"}},
		command{args: []string{"systemctl", "enable", "--now", pacmanSocket}},
		command{args: []string{"systemctl", "try-restart", pacmanService}}) // which reads a source's settings once
}

func removePacmanService(p *plan) {
	if p.runsSystemd() && p.exists(unitDir+pacmanSocket) {
		p.commands = append(p.commands, command{args: []string{"systemctl", "stop", pacmanSocket, pacmanService}})
	}
	p.removeGenerated(unitDir + "*.wants/" + pacmanSocket)
	p.remove(unitDir+pacmanSocket, unitDir+pacmanService)
}
