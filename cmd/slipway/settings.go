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
			if problem := cmd.Flags().Set(flag.Name, strings.TrimSpace(value)); problem != nil {
				err = errors.Join(err, fmt.Errorf("$%s: %w", variable, problem))
			}
		}
	})
	return err
}
