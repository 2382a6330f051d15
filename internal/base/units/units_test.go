package units

import (
	"testing"
	"time"
)

type setter[T any] interface {
	*T
	Set(string) error
	MarshalText() ([]byte, error)
}

func check[T comparable, P setter[T]](t *testing.T, good map[string]T, bad ...string) {
	t.Helper()
	for text, want := range good {
		var got, again T
		if err := P(&got).Set(text); err != nil || got != want {
			t.Errorf("%q = %v, %v; want %v", text, got, err, want)
		}
		written, _ := P(&got).MarshalText()
		if err := P(&again).Set(string(written)); err != nil || again != want {
			t.Errorf("%q was written as %q, which reads as %v, %v", text, written, again, err)
		}
	}
	for _, text := range bad {
		var got T
		if P(&got).Set(text) == nil {
			t.Errorf("%q was accepted as %v", text, got)
		}
	}
}

func TestBytes(t *testing.T) {
	check(t, map[string]Bytes{"20GB": 20e9, "1.5 MiB": 3 << 19, "7": 7}, "", "1,5GB", "-1GB", "10Mbit", "10Gb")
}

func TestRate(t *testing.T) {
	check(t, map[string]Rate{"10Mbit": 1_250_000, "1 Gbit/s": 125e6, "2MB/s": 2e6, "1bit": 1, "0": 0}, "", "10", "10M", "10MB", "1,5Mbit")
}

func TestDuration(t *testing.T) {
	check(t, map[string]Duration{"48h": Duration(48 * time.Hour), "1.5d": Duration(36 * time.Hour), "10m": Duration(10 * time.Minute)},
		"", "48", "-1s", "NaNd", "1e9d")
}
