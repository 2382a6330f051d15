package main

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAServerNamesTheVariablesThatItDoesNotRead(t *testing.T) {
	var log bytes.Buffer
	defer func(old io.Writer) { stderr = old }(stderr)
	stderr = &log
	for name, value := range map[string]string{
		"SLIPWAY_MONTLY_LIMIT": "2TB", "SLIPWAY_SYNC_HOURS": "22:00-06:00", // a slip, and a mirror's setting
		"SLIPWAY_KEEP_FREE": "1GB", "SLIPWAY_KEY": "env:SLIPWAY_SECRET", "SLIPWAY_SECRET": "text", "SLIPWAY_VERSION": "1", "SLIPWAY_EMPTY": "",
	} {
		t.Setenv(name, value)
	}
	if err := takeEnvironment(serverCommand(t, "cache")); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"SLIPWAY_MONTLY_LIMIT", "SLIPWAY_SYNC_HOURS"} {
		if !strings.Contains(log.String(), name) {
			t.Errorf("%s is ignored in silence: %s", name, &log)
		}
	}
	for _, text := range []string{"KEEP_FREE", "KEY", "SECRET", "VERSION", "EMPTY", "2TB"} {
		if strings.Contains(log.String(), text) {
			t.Errorf("the log has %s: %s", text, &log)
		}
	}
}

func TestASwitchsVariableSaysWhatItTakes(t *testing.T) {
	t.Setenv("SLIPWAY_NO_RELAY", "yes")
	if err := takeEnvironment(serverCommand(t, "mirror")); err == nil || err.Error() != "$SLIPWAY_NO_RELAY must be true or false" {
		t.Errorf("got %v", err)
	}
}

func TestAQuotedPatternInAVariableIsRefused(t *testing.T) {
	for value, refused := range map[string]bool{`"*.iso,*.img"`: true, `*.iso, '*.img'`: true, `*.iso,\"odd*`: false} {
		t.Setenv("SLIPWAY_PATH", value)
		if err := takeEnvironment(serverCommand(t, "redirector")); (err != nil) != refused {
			t.Errorf("%s: %v", value, err)
		}
	}
}

func serverCommand(t *testing.T, name string) *cobra.Command {
	t.Helper()
	cmd, _, err := newRoot().Find([]string{name})
	if err := errors.Join(err, cmd.ParseFlags(nil)); err != nil {
		t.Fatal(err)
	}
	return cmd
}
