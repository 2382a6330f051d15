package localcluster

import "syscall"

// childAttributes keeps the terminal's Ctrl-C from a node, which is stopped in
// its turn, and has the kernel end it if this process is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
