package pathlist

import (
	"errors"
	"regexp"
)

// lookalikes are the forms that git takes literally, and that then match nothing that their writer meant.
var lookalikes = []struct {
	form   *regexp.Regexp
	advice string
}{
	{regexp.MustCompile(`^!?[\t\p{Zs}]`), `the pattern begins with a blank; remove it, or put "\" before it if it is part of the name`},
	{regexp.MustCompile(`[^\\][\t\p{Zs}]#`), `a comment needs a line of its own; write "\#" if that is part of the name`},
	{regexp.MustCompile(`[^\\][\t\x{a0}] *$`), `the pattern ends with a tab or a no-break space; remove it, or put "\" before it if it is part of the name`},
	{regexp.MustCompile(`^([-+],?[/!Csrpx]*|[PRHS.:]|:[-+nwe]+|exclude|include|protect|risk|hide|show|merge|dir-merge) `),
		`this looks like a filter rule of rsync; write "PATTERN" to exclude and "!PATTERN" to include, or put "\" before the space if it is part of the name`},
	{regexp.MustCompile(`^(".*"|'.*') *$`), `the pattern is in quotes; remove them, or put "\" before the first if they are part of the name`},
}

// indentedComment names nothing, so it needs no refusal.
var indentedComment = regexp.MustCompile(`^[\t ]+#[^\r]*$`)

// RefuseLookalike is for a pattern whose failure to match would go unnoticed, such as a line of an ignore file.
func RefuseLookalike(line string) error {
	for _, l := range lookalikes {
		if l.form.MatchString(line) && !indentedComment.MatchString(line) {
			return errors.New(l.advice)
		}
	}
	return nil
}
