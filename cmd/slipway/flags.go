package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
)

// shared holds the flags that every command takes.
var shared struct {
	repo, key, state string
	json             bool
	timeout          units.Duration
}

func addSharedFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringVar(&shared.repo, "repo", "", "the repository's public repo.toml `file` (or $SLIPWAY_REPO)")
	flags.StringVar(&shared.key, "key", "", "a credential `file` (or $SLIPWAY_KEY)")
	flags.StringVar(&shared.state, "state", "", "the `folder` for this client's memory (or $SLIPWAY_STATE; default: the XDG state folder)")
	flags.BoolVar(&shared.json, "json", false, "print results as JSON")
	shared.timeout = units.Duration(30 * time.Second)
	flags.Var(&shared.timeout, "timeout", "how long to keep trying with no progress")
}

// checkSharedFlags keeps an unset shell variable from turning a command to the environment's repository, key or state.
func checkSharedFlags(cmd *cobra.Command) error {
	for _, name := range []string{"repo", "key", "state"} {
		variable := variableOf(name)
		if flag := cmd.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" && os.Getenv(variable) != "" {
			return fmt.Errorf("--%s is empty; leave it out to use $%s", name, variable)
		}
	}
	return nil
}

// refuseRepeats is for flags that could pass for repeatable, where dropping all but the last value would do less than was asked.
func refuseRepeats(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		flag := cmd.Flags().Lookup(name)
		flag.Value = singleValue{flag.Value, flag}
	}
}

type singleValue struct {
	pflag.Value
	flag *pflag.Flag
}

func (v singleValue) Set(value string) error {
	if v.flag.Changed && value != v.String() {
		return errors.New("this flag takes one value, and was given another before")
	}
	return v.Value.Set(value)
}

func repoPath() (string, error) { return required(shared.repo, "--repo", "SLIPWAY_REPO") }

func keyPath() (string, error) { return required(shared.key, "--key", "SLIPWAY_KEY") }

// stateDir is empty when the user chose none.
func stateDir() string { return cmp.Or(shared.state, os.Getenv("SLIPWAY_STATE")) }

func timeout() time.Duration { return time.Duration(shared.timeout) }

func required(value, flag, variable string) (string, error) {
	value = cmp.Or(value, os.Getenv(variable))
	if value == "" {
		return "", fail.As(fail.ErrUsage, "give %s FILE or set %s", flag, variable)
	}
	return value, nil
}

// printResult writes one line: value as JSON under --json, and text otherwise.
func printResult(cmd *cobra.Command, value any, text string) error {
	if shared.json {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), text)
	return err
}

// newLogger returns a server's log, which goes to standard error.
func newLogger() *slog.Logger {
	if shared.json {
		return slog.New(slog.NewJSONHandler(stderr, nil))
	}
	return slog.New(slog.NewTextHandler(stderr, nil))
}
