package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestTheUnitsRestartACrashButNotAMistakeInTheConfig(t *testing.T) {
	t.Parallel()
	for _, server := range []string{"origin", "mirror", "mount", "export", "redirector"} {
		t.Run(server, func(t *testing.T) {
			unit, err := os.ReadFile("../../packaging/systemd/slipway-" + server + ".service")
			if err != nil {
				t.Fatal(err)
			}
			setting := func(name string) (values []string) {
				for _, match := range regexp.MustCompile(`(?m)^`+name+`=(.*)`).FindAllSubmatch(unit, -1) {
					values = append(values, strings.Fields(string(match[1]))...)
				}
				return values
			}
			for _, crash := range []bool{false, true} {
				status := endWhileReadingConfig(t, setting("Environment"), crash)
				if restarts := !slices.Contains(setting("RestartPreventExitStatus"), fmt.Sprint(status.ExitCode())); restarts != crash {
					t.Errorf("crashed: %v, ended with %v, restarted: %v", crash, status, restarts)
				}
			}
			if !slices.Equal(setting("LimitCORE"), []string{"0"}) {
				t.Error("a crash would leave a core file")
			}
		})
	}
}

func TestTheMirrorsTemplateDiffersOnlyInItsFolders(t *testing.T) {
	unit, errUnit := os.ReadFile("../../packaging/systemd/slipway-mirror.service")
	template, err := os.ReadFile("../../packaging/systemd/slipway-mirror@.service")
	if errUnit != nil || err != nil {
		t.Fatal(errUnit, err)
	}
	want := strings.NewReplacer(
		"=Slipway mirror\n", "=Slipway mirror of %i\n",
		"/etc/slipway/", "/etc/slipway/%i/",
		"Directory=slipway-mirror\n", "Directory=slipway-mirror-%i\n",
		"/run/slipway-mirror\n", "/run/slipway-mirror-%i\n",
	).Replace(string(unit))
	if string(template) != want {
		t.Errorf("the template should be:\n%s", want)
	}
}

// endWhileReadingConfig has the program read its config from a pipe. That is either closed, or the
// program gets a signal which Go's runtime treats as a fatal error.
func endWhileReadingConfig(t *testing.T, environment []string, crash bool) *os.ProcessState {
	pipe := filepath.Join(t.TempDir(), "config")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -c 0; exec slipway mirror --config "$0"`, pipe)
	cmd.Env = append(environment, "PATH="+os.Getenv("PATH"), "GORACE="+promptExit)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	config, err := os.OpenFile(pipe, os.O_WRONLY, 0) // waits for the program
	if err != nil {
		t.Fatal(err)
	}
	defer config.Close()
	if crash {
		err = cmd.Process.Signal(syscall.SIGSEGV)
	} else {
		err = config.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
	_ = cmd.Wait() // it fails either way
	return cmd.ProcessState
}

func TestTheRedirectorFeedsTheWatchdogOfItsUnit(t *testing.T) {
	t.Parallel()
	unit, err := os.ReadFile("../../packaging/systemd/slipway-redirector.service")
	if err != nil || !regexp.MustCompile(`(?ms)^WatchdogSec=.*^RestrictAddressFamilies=[^\n]*AF_UNIX`).Match(unit) {
		t.Errorf("the unit has no watchdog that it can reach: %v", err)
	}
	name, config := fmt.Sprint("@slipway-watchdog-", rand.Text()), filepath.Join(t.TempDir(), "config")
	systemd, err := net.ListenPacket("unixgram", name)
	if err := errors.Join(err, syscall.Mkfifo(config, 0o600)); err != nil { // it stands for a slow start
		t.Fatal(err)
	}
	defer systemd.Close()
	cmd := exec.Command("slipway", "redirector", "--config", config)
	cmd.Env = []string{"NOTIFY_SOCKET=" + name, "WATCHDOG_USEC=40000"}
	if err := errors.Join(cmd.Start(), systemd.SetDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	for range 3 {
		message := make([]byte, 100)
		if n, _, err := systemd.ReadFrom(message); string(message[:n]) != "WATCHDOG=1" {
			t.Fatalf("systemd hears %q: %v", message[:n], err)
		}
	}
}
