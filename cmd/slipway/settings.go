package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/slipway/internal/base/config"
)

// checkSettings makes a command refuse the values that [config.CheckSetting] does, a second --data, and a URL for its folder.
func checkSettings(cmd *cobra.Command) *cobra.Command {
	if cmd.Flags().Lookup("data") != nil {
		refuseRepeats(cmd, "data")
	}
	if words := strings.Fields(cmd.Use); len(words) > 1 && words[1] == "DIR" {
		cmd.Args = cobra.MatchAll(cmd.Args, func(_ *cobra.Command, args []string) error { return config.CheckLocal(args[0]) })
	}
	return cmd
}

// checkFlagValues applies [config.CheckSetting] to the flags that were given.
func checkFlagValues(cmd *cobra.Command) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if problem := config.CheckSetting(flag.Name, exactValue(flag.Value)); problem != nil {
			err = errors.Join(err, fmt.Errorf("--%s: %w", flag.Name, problem))
		}
	})
	return err
}

// variableOf returns the name of the variable that stands in for a server's flag.
func variableOf(flag string) string {
	return "SLIPWAY_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// takeEnvironment gives each flag that wasn't given its variable's value. A list is split at commas and line ends.
// The three that clients read too are left to each command, since a config file goes before them.
func takeEnvironment(cmd *cobra.Command) (err error) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		variable := variableOf(flag.Name)
		values := []string{os.Getenv(variable)}
		if flag.Changed || values[0] == "" || slices.Contains([]string{"repo", "key", "state", "help"}, flag.Name) {
			return
		}
		if _, isList := flag.Value.(pflag.SliceValue); isList {
			values = strings.FieldsFunc(values[0], func(r rune) bool { return r == ',' || r == '\n' })
		}
		for _, value := range values {
			value = strings.TrimSpace(value)
			if flag.Name == "path" && strings.IndexAny(value, `"'`) == 0 { // as a pattern it would match nothing
				err = errors.Join(err, fmt.Errorf("$%s begins with a quote, as Docker's --env-file leaves them: take the quotes off", variable))
			}
			problem := cmd.Flags().Set(flag.Name, value)
			if problem != nil && flag.Value.Type() == "bool" {
				err = errors.Join(err, fmt.Errorf("$%s must be true or false", variable))
			} else if problem != nil {
				err = errors.Join(err, fmt.Errorf("$%s: %w", variable, problem))
			}
		}
	})
	// They aren't refused: Kubernetes sets SLIPWAY_PORT and the like for a service of that name.
	if unread := unreadVariables(cmd); len(unread) > 0 {
		newLogger().Warn("these variables are ignored, since this server has no such settings", "names", strings.Join(unread, " "), "see", cmd.CommandPath()+" --help")
	}
	return err
}

// otherVariables stand for no server's flag, but may well be in its environment.
var otherVariables = []string{"SLIPWAY_MARK_DIR", "SLIPWAY_VERSION", "SLIPWAY_PREVIOUS", "SLIPWAY_PREVIOUS_VERSION", "SLIPWAY_PRUNE"}

// unreadVariables returns the names of the variables that look like cmd's settings, and aren't.
func unreadVariables(cmd *cobra.Command) (names []string) {
	known := slices.Clone(otherVariables)
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		variable := variableOf(flag.Name)
		known = append(known, variable, strings.TrimPrefix(flag.Value.String(), "env:"), strings.TrimPrefix(os.Getenv(variable), "env:"))
	})
	for _, entry := range os.Environ() {
		name, value, _ := strings.Cut(entry, "=")
		if value != "" && strings.HasPrefix(name, variableOf("")) && !slices.Contains(known, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
