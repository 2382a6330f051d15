// Package testhost ends the tests that this machine can't run.
package testhost

import (
	"fmt"
	"os"
	"testing"
)

// Lacks skips a test for want of a program, root, FUSE, namespaces or loop devices.
// On a host that .ci/run has found complete, it fails the test instead.
func Lacks(t testing.TB, what ...any) {
	t.Helper()
	if os.Getenv("SLIPWAY_TEST_HOST") == "complete" {
		t.Fatalf(".ci/run must provide what this test needs: %s", fmt.Sprint(what...))
	}
	t.Skip(what...)
}
