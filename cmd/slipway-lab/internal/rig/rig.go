// Package rig builds slipway for the fault runner, with a wall clock that can be
// set from outside and perhaps a planted bug. Both are edits that the compiler is
// given as an overlay, so the product has no hook for either.
package rig

import (
	"context"
	"debug/buildinfo"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"
)

const (
	// ClockVariable names the file that holds a process's offset from the true time.
	ClockVariable = "SLIPWAY_LAB_CLOCK"
	clockTag      = "labclock"
)

// An edit replaces the only occurrence of some text in a file.
type edit struct{ file, old, new string }

// clockEdits make time.Now add the seconds in a mapped file. Monotonic time is
// left alone, as it is when a real clock is set.
func clockEdits(goroot string) []edit {
	file := filepath.Join(goroot, "src", "time", "time.go")
	return []edit{
		{file, "\t\"errors\"\n", "\t\"errors\"\n\t\"syscall\"\n\t\"unsafe\"\n"},
		{file, "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n", `var labOffset = func() *int64 {
	if path, ok := syscall.Getenv("` + ClockVariable + `"); ok {
		fd, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
		mapped, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		if err != nil {
			panic(err)
		}
		return (*int64)(unsafe.Pointer(&mapped[0]))
	}
	return new(int64)
}()

func Now() Time {
	sec, nsec, mono := runtimeNow()
	sec += *labOffset
`},
	}
}

// SetClock sets the offset of the processes whose [ClockVariable] names the file.
func SetClock(file string, offset time.Duration) error {
	f, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE, 0o644) // it is mapped, so never truncated
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(f, binary.NativeEndian, int64(offset/time.Second)), f.Close())
}

// HasClock reports whether a program was built by [Build].
func HasClock(program string) bool {
	info, err := buildinfo.ReadFile(program)
	return err == nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-tags", Value: clockTag})
}

// Build compiles the slipway of a checkout to output, with the named bug unless that is empty.
func Build(ctx context.Context, checkout, bug, output string) error {
	goroot, err := goTool(ctx, checkout, "env", "GOROOT")
	if err != nil {
		return err
	}
	edits := clockEdits(strings.TrimSpace(goroot))
	if bug != "" {
		planted, err := plant(checkout, bug)
		if err != nil {
			return err
		}
		edits = append(edits, planted...)
	}
	edited, err := apply(edits)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "slipway-lab-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	replace := map[string]string{}
	for file, text := range edited {
		replace[file] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[file], []byte(text), 0o644))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	output, absErr := filepath.Abs(output)
	if err = errors.Join(err, absErr, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644)); err != nil {
		return err
	}
	_, err = goTool(ctx, checkout, "build", "-tags", clockTag, "-overlay", filepath.Join(dir, "overlay.json"), "-o", output, "./cmd/slipway")
	return err
}

// apply returns each edited file's new text.
func apply(edits []edit) (map[string]string, error) {
	edited := map[string]string{}
	for _, e := range edits {
		if _, read := edited[e.file]; !read {
			text, err := os.ReadFile(e.file)
			if err != nil {
				return nil, err
			}
			edited[e.file] = string(text)
		}
		if n := strings.Count(edited[e.file], e.old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: update the lab's edit", e.file, e.old, n)
		}
		edited[e.file] = strings.Replace(edited[e.file], e.old, e.new, 1)
	}
	return edited, nil
}

func goTool(ctx context.Context, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir = dir
	cmd.Stderr = os.Stderr
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w", args[0], err)
	}
	return string(output), nil
}
