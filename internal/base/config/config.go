// Package config reads the files that people write and edit: strictly, with
// each mistake named by its line, and whichever way their editor saved them.
package config

import (
	"bytes"
	"cmp"
	"encoding"
	"errors"
	"io"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/redact"
)

// MaxSize is the largest config or key file that is read.
const MaxSize = 1 << 20

// Text undoes a byte order mark, and the UTF-16 that one announces. Input
// without a mark passes unchanged, valid UTF-8 or not.
func Text(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// ReadFile returns the [Text] of a file, or for "env:NAME" of that variable, of at most [MaxSize] bytes. A file that
// can't be read is a [fail.ErrUsage]. The file's secrets are kept out of the program's messages from then on.
func ReadFile(path string) ([]byte, error) {
	if redact.HoldsKey(path) {
		return nil, fail.As(fail.ErrUsage, "a secret key was given in place of a file's name; save it in a file, and give that file's path")
	}
	f, err := open(path)
	if err != nil {
		return nil, fail.As(fail.ErrUsage, "%w", err)
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(Text(f), MaxSize+1))
	switch {
	case err != nil:
		return nil, fail.As(fail.ErrUsage, "%w", err)
	case len(text) > MaxSize:
		return nil, fail.As(fail.ErrUsage, "%s is over 1 MiB, too large for a config or key file", path)
	case bytes.IndexByte(text, 0) >= 0:
		return nil, fail.As(fail.ErrUsage, "%s holds NUL bytes: save it as UTF-8 text", path)
	}
	redact.Learn(string(text))
	return text, nil
}

// Decode fills v from a TOML file. A setting that v lacks is a mistake, and
// every mistake is a [fail.ErrUsage]. Messages never quote the file's lines,
// which may hold secrets.
func Decode(path string, v any) error {
	text, err := ReadFile(path)
	if err != nil {
		return err
	}
	text = bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")) // inside multi-line strings too
	if err := checkValues(path, text, reflect.TypeOf(v).Elem()); err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return fail.As(fail.ErrUsage, "%s:%d: unknown setting %q", path, line, strings.Join(first.Key(), "."))
	}
	if mistake, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := mistake.Position()
		if lines := bytes.Split(text, []byte("\n")); line <= len(lines) && bytes.Contains(lines[line-1], []byte("\u00a0")) {
			return fail.As(fail.ErrUsage, "%s:%d: a non-breaking space, as web pages have: type an ordinary one", path, line)
		}
		return fail.As(fail.ErrUsage, "%s:%d: %s", path, line, strings.TrimPrefix(mistake.Error(), "toml: "))
	}
	if err != nil {
		return fail.As(fail.ErrUsage, "%s: %w", path, err)
	}
	return nil
}

// checkValues holds each value to the UnmarshalText of its setting's type. The
// decoder skips that whenever it can assign the value directly, which would
// make "retention = 48" mean 48 ns.
func checkValues(path string, text []byte, settings reflect.Type) error {
	var parser unstable.Parser
	for parser.Reset(text); settings.Kind() == reflect.Struct && parser.NextExpression(); {
		setting := parser.Expression()
		if setting.Kind != unstable.KeyValue || (setting.Value().Kind != unstable.Integer && setting.Value().Kind != unstable.String) {
			continue
		}
		keys := setting.Key()
		keys.Next()
		for _, field := range reflect.VisibleFields(settings) {
			name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if !strings.EqualFold(cmp.Or(name, field.Name), string(keys.Node().Data)) {
				continue
			}
			line := parser.Shape(keys.Node().Raw).Start.Line
			if err := CheckSetting(name, string(setting.Value().Data)); err != nil {
				return fail.As(fail.ErrUsage, "%s:%d: %s: %w", path, line, name, err)
			}
			unit, ok := reflect.New(field.Type).Interface().(encoding.TextUnmarshaler)
			if !ok && field.Type.Kind() == reflect.Slice {
				return fail.As(fail.ErrUsage, "%s:%d: %s is a list: put [ and ] around its value", path, line, name)
			} else if !ok {
				continue
			}
			if err := unit.UnmarshalText(setting.Value().Data); err != nil {
				return fail.As(fail.ErrUsage, "%s:%d: %w", path, line, err)
			}
		}
	}
	return nil
}
