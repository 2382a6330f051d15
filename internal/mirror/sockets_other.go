//go:build !linux

package mirror

// acknowledged is unknown here, which leaves the uplink unmeasured.
func acknowledged(uintptr) uint64 { return 0 }
