package pathlist

import "testing"

func FuzzTheLiteralRulesOutNoMatch(f *testing.F) {
	for _, text := range []string{"*.tmp", "**/b/**", `a\*.tmp`, "[]a].t[l-n]p", `\\a].tmp`, "[[:alpha:]].tmp", "!/b/é/a.tm?", `a.tmp\ `} {
		f.Add(text, "b/é", "a.tmp")
	}
	f.Fuzz(func(t *testing.T, text, dir, name string) {
		quick, err := compilePattern("", text)
		if err != nil {
			return
		}
		plain := quick
		plain.literal = ""
		if quick.matches(dir, name, true) != plain.matches(dir, name, true) {
			t.Errorf("the literal %q of %q misses %q in %q", quick.literal, text, name, dir)
		}
	})
}
