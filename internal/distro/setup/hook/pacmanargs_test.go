package hook

import (
	"strings"
	"testing"
)

func TestWhatAPacmanCommandDoesToThePin(t *testing.T) {
	for want, commands := range map[string][]string{
		"moves":  {"-Syu", "-S -y", "-yS a", "--sync --refresh", "--syn --ref", "-Sy --sysupgrade", "-Sy --confirm", "-b x -Sy"},
		"renews": {"-S y", "-S -- -y", "-Sb -y", "-Sbmy", "-S --dbpath -y", "-U f", "--upgrade f", "-Fy", "--files --refresh"},
		"leaves": {"", "-Q", "-Rs a", "-F f", "-Q --upgrades", "-Syh", "-Qr/Sy"},
	} {
		for _, command := range commands {
			args, got := parsePacmanArgs(strings.Fields(command)), "leaves"
			if args.downloads() {
				got = map[bool]string{true: "moves", false: "renews"}[args.refreshed() == packagesDB]
			}
			if got != want {
				t.Errorf("pacman %s %s the pin", command, got)
			}
		}
	}
}

func TestPacmansPathsAreFoundInEachSpelling(t *testing.T) {
	for _, command := range []string{
		"-S --config c --dbpath d --root r", "--config=c --dbp=d --ro r -S", "-Sb d -rr --config x --config c -- --root x",
	} {
		if a := parsePacmanArgs(strings.Fields(command)); a.config != "c" || a.dbPath != "d" || a.root != "r" {
			t.Errorf("%s: %+v", command, a)
		}
	}
}

func FuzzPacmanArgs(f *testing.F) {
	f.Add("-Syb d --config=c -- -r")
	f.Fuzz(func(t *testing.T, command string) {
		args := strings.Split(command, " ")
		parsed := parsePacmanArgs(args)
		if parsePacmanArgs(args[:parsed.end]) != parsed {
			t.Error(`something after "--" was taken for an option`)
		}
	})
}
