// Package testbug marks tests of the manual's limits and known issues as expected to fail.
package testbug

import "testing"

// Known ends a test that shows a known issue. fault says how the product went
// wrong, and is nil if it did right. That fails the test, so that whoever mends
// an issue also takes it off the list. entry names its file in journal/bugs.
func Known(t testing.TB, entry string, fault error) {
	t.Helper()
	if fault == nil {
		t.Fatalf("known issue %s no longer shows: make this an ordinary test, and take the issue out of the manual", entry)
	}
	t.Skipf("expected failure, known issue %s: %v", entry, fault)
}
