package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

func init() { register(newRosterCommand) }

func newRosterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "roster",
		Short: "Print the Internet fleet's mirrors: URL, downlink and uplink in Mbit/s, relay or leaf, and region",
		Long: `Print the Internet fleet's mirrors: URL, downlink and uplink in Mbit/s, relay or leaf, and region.
Hosts of one region and class have consecutive numbers, which go to standard error.`,
		Example: `  slipway-lab roster --mirrors 248 --url 'http://10.0.0.{}:8080' --first 4 > mirrors.txt`,
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	count := flags.Int("mirrors", 248, "mirrors in the fleet")
	seed := flags.Uint64("seed", 1, "what the choice of relays follows from")
	pattern := flags.String("url", "http://mirror{}:8080", "each mirror's `URL`, with {} for its number")
	first := flags.Int("first", 0, "the first mirror's number")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *count < 1 || !strings.Contains(*pattern, "{}") {
			return errors.New("--mirrors must be at least 1, and --url must have {}")
		}
		mirrors := roster.Internet(*count, *seed)
		byGroup := func(a, b roster.Mirror) int {
			return cmp.Or(cmp.Compare(b.Region.Percent(), a.Region.Percent()), cmp.Compare(b.Mbit, a.Mbit))
		}
		slices.SortStableFunc(mirrors, byGroup)
		start := 0
		for i, m := range mirrors {
			mirrors[i].URL = strings.ReplaceAll(*pattern, "{}", strconv.Itoa(*first+i))
			if i+1 == len(mirrors) || byGroup(m, mirrors[i+1]) != 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "%d to %d: %d in %s at %d Mbit/s\n", *first+start, *first+i, i+1-start, m.Region, m.Mbit)
				start = i + 1
			}
		}
		_, err := cmd.OutOrStdout().Write(roster.Format(mirrors))
		return err
	}
	return cmd
}
