package release

import (
	"os"
	"regexp"
	"testing"
)

func TestVersionIsTheChangelogsNewest(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if newest := regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(changelog)[1]; string(newest) != Version {
		t.Errorf("the program says %s, and the changelog %s", Version, newest)
	}
}
