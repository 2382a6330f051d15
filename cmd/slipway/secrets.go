package main

import (
	"os"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/redact"
)

// stderr takes every error and log line.
var stderr = redact.Writer(os.Stderr)

// guardSecrets keeps the secrets in the arguments and the environment out of [stderr]. It refuses an
// argument that is surely a key, which as a path, name or message would be sent to others.
func guardSecrets(args []string) error {
	for _, variable := range os.Environ() {
		_, value, _ := strings.Cut(variable, "=")
		redact.Learn(value)
	}
	for i, arg := range args {
		_, flagValue, _ := strings.Cut(arg, "=")
		if redact.HoldsKey(arg) || redact.HoldsKey(flagValue) {
			return fail.As(fail.ErrUsage, "argument %d holds a secret key; save the key in a file, and give that file's path", i+1)
		}
		redact.Learn(arg)
	}
	return nil
}
