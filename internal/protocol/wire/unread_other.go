//go:build !linux

package wire

func unread(uintptr) int { return 0 }
