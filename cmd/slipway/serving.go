package main

import (
	"encoding"

	"github.com/spf13/pflag"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/serve"
)

// addServingFlags adds the flags that mirrors and origin nodes share.
func addServingFlags(flags *pflag.FlagSet) {
	flags.StringArray("unpinned", nil, "also serve a folder of the newest version at a URL with no version, as `URLPATH=TREEPATH`; reads there can mix versions")
	flags.Bool("redirect-by-hash", false, "send package managers to URLs that stay the same while a file does, for a CDN in front")
	addPortFlags(flags)
}

// addPortFlags adds those that a cache has too.
func addPortFlags(flags *pflag.FlagSet) {
	addProxyFlag(flags)
	flags.String("access-log", "", "append a line for each request to this `file`, or - for standard output")
	flags.String("name", "", "what the status page calls this server")
	flags.String("sponsor", "", "who provides this server, for its status page and the origin's page of sponsors")
	flags.String("country", "", "where this server is, as a two-letter `code`, for that page")
	flags.String("contact", "", "where to report a problem, for its status page and the repository's admin")
}

// addQuotaFlags adds the limits that mirrors and caches share.
func addQuotaFlags(flags *pflag.FlagSet, monthlyLimit, keepFree *units.Bytes) {
	flags.Var(monthlyLimit, "monthly-limit", "the most to send and fetch in a calendar month, such as 2TB; fewer readers are sent, so that it lasts")
	flags.Var(keepFree, "keep-free", "leave this much of the disk to others, such as 50GB")
}

func addProxyFlag(flags *pflag.FlagSet) {
	flags.StringArray("trusted-proxy", nil, "believe X-Forwarded-For from this `address` or range, as well as from loopback")
}

// applyServingFlags replaces the settings for which flags were given.
func applyServingFlags(flags *pflag.FlagSet, s *serve.Settings) error {
	for name, setting := range map[string]*string{"access-log": &s.AccessLog, "name": &s.Name, "sponsor": &s.Sponsor, "contact": &s.Contact} {
		if flags.Changed(name) {
			*setting = flags.Lookup(name).Value.String()
		}
	}
	if flags.Changed("country") {
		if err := s.Country.UnmarshalText([]byte(flags.Lookup("country").Value.String())); err != nil {
			return fail.As(fail.ErrUsage, "--country: %w", err)
		}
	}
	if flags.Changed("redirect-by-hash") {
		s.RedirectByHash, _ = flags.GetBool("redirect-by-hash") // it is one
	}
	if err := parseRepeated(flags, "unpinned", &s.Unpinned); err != nil {
		return err
	}
	return parseRepeated(flags, "trusted-proxy", &s.TrustedProxies)
}

// parseRepeated sets list to a repeated flag's values, if it was given.
func parseRepeated[T any, P interface {
	*T
	encoding.TextUnmarshaler
}](flags *pflag.FlagSet, name string, list *[]T) error {
	if !flags.Changed(name) {
		return nil
	}
	texts := flags.Lookup(name).Value.(pflag.SliceValue).GetSlice()
	*list = make([]T, len(texts))
	for i, text := range texts {
		if err := P(&(*list)[i]).UnmarshalText([]byte(text)); err != nil {
			return fail.As(fail.ErrUsage, "--%s: %w", name, err)
		}
	}
	return nil
}
