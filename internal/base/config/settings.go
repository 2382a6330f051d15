package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/harborline/slipway/internal/base/fail"
)

// environmentPrefix marks a file's name that stands for a variable's text, as in env:MIRROR_KEY.
const environmentPrefix = "env:"

// IsVariable reports whether a file's name stands for a variable's text.
func IsVariable(path string) bool { return strings.HasPrefix(path, environmentPrefix) }

// CheckIsFile refuses a variable in place of a file that must be written, or that has notes beside it.
func CheckIsFile(path string) error {
	if IsVariable(path) {
		return fail.As(fail.ErrUsage, "%s names a variable, and this command must write to that file or beside it: give a file's path", path)
	}
	return nil
}

// open opens a file, or the variable that its name stands for.
func open(path string) (io.ReadCloser, error) {
	name, isVariable := strings.CutPrefix(path, environmentPrefix)
	if !isVariable {
		return openFile(path)
	}
	text := os.Getenv(name)
	if text == "" {
		return nil, fmt.Errorf("%s stands for the text of $%s, which is not set", path, name)
	}
	if strings.HasSuffix(text, "\r") { // $(cat FILE) has dropped the rest of a CRLF
		text += "\n"
	}
	return io.NopCloser(strings.NewReader(text)), nil
}

// pipes has a function for each pipe's text, by path. A pipe gives that only once, and a command may read its key or repo.toml again.
var pipes sync.Map

func openFile(path string) (io.ReadCloser, error) {
	if info, err := os.Stat(path); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return os.Open(path)
	}
	read, _ := pipes.LoadOrStore(path, sync.OnceValues(func() ([]byte, error) {
		pipe, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer pipe.Close()
		return io.ReadAll(io.LimitReader(pipe, 4*MaxSize)) // too much, even as UTF-16
	}))
	text, err := read.(func() ([]byte, error))()
	return io.NopCloser(bytes.NewReader(text)), err
}

var (
	urlForm  = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*://`)
	zeroForm = regexp.MustCompile(`^\s*[0.]+\s*[a-zA-Z/]*\s*$`)
)

// CheckSetting refuses a value that would parse, and not do what was meant. The name is a flag's, or a config file's.
func CheckSetting(name, value string) error {
	switch name = strings.ReplaceAll(name, "-", "_"); {
	case strings.HasSuffix(name, "_limit") && zeroForm.MatchString(value):
		return errors.New("a limit can't be zero: leave it out for no limit, or set sync_hours to pause fetching")
	case slices.Contains([]string{"data", "seed", "state", "output"}, name):
		return CheckLocal(value)
	}
	return nil
}

// CheckLocal refuses a URL in place of a path, from which a folder such as "s3:" would be made.
func CheckLocal(path string) error {
	if scheme := urlForm.FindString(path); scheme != "" {
		return fail.As(fail.ErrUsage, "%s... is a URL, and this takes a path on this machine", scheme)
	}
	return nil
}

// StartFrom makes the relative paths in a config file start from its own folder, so that it means the same
// under cron, systemd and a shell.
func StartFrom(file string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) && !strings.HasPrefix(*path, environmentPrefix) {
			*path = filepath.Join(filepath.Dir(file), *path)
		}
	}
}
