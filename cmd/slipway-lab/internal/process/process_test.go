package process

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestOnlyAnUnaskedEndIsACrash(t *testing.T) {
	p := &Process{Command: Command{Path: "sleep", Args: []string{"600"}}, Log: filepath.Join(t.TempDir(), "log")}
	for name, end := range map[string]func(){
		"Kill": p.Kill,
		"Stop": func() {
			if !p.Stop(time.Minute) {
				t.Error("a paused process didn't stop in time")
			}
		},
	} {
		if err := p.Start(); err != nil || !p.Running() {
			t.Fatal(err)
		}
		p.Pause()
		if end(); p.Running() || p.Crashes() != 0 {
			t.Errorf("after %s: running %v, with %d crashes", name, p.Running(), p.Crashes())
		}
	}
	p.Args = []string{"0"}
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	for p.Running() {
		time.Sleep(time.Millisecond)
	}
	if p.Crashes() != 1 {
		t.Errorf("%d crashes", p.Crashes())
	}
}

func TestAFailureSaysWhy(t *testing.T) {
	output, err := Command{Path: "sh", Stdin: strings.NewReader("echo out; echo because >&2; exit 3")}.Output(t.Context())
	if output != "out\n" || err == nil || !strings.HasSuffix(err.Error(), "exit status 3: because") {
		t.Errorf("%q, %v", output, err)
	}
}
