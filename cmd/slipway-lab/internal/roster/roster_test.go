package roster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestStandard(t *testing.T) {
	got := map[Mirror]int{}
	for _, m := range Standard(600, 1) {
		got[Mirror{Mbit: m.Mbit, Relay: m.Relay}]++
	}
	want := map[Mirror]int{{Mbit: 1000, Relay: true}: 120, {Mbit: 1000}: 30, {Mbit: 100, Relay: true}: 216, {Mbit: 100}: 54, {Mbit: 10}: 150, {Mbit: 1}: 30}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestEveryClassIsSpreadOverTheRegions(t *testing.T) {
	inRegion := map[Mirror]int{}
	inAll := map[Mirror]int{}
	for _, m := range Internet(248, 1) {
		inRegion[Mirror{Mbit: m.Mbit, Relay: m.Relay, Region: m.Region}]++
		inAll[Mirror{Mbit: m.Mbit, Relay: m.Relay}]++
	}
	for class, total := range inAll {
		for _, class.Region = range Regions {
			excess := 100*inRegion[class] - total*class.Region.Percent()
			if excess < -100 || excess > 100 {
				t.Errorf("%+v: %d of %d", class, inRegion[class], total)
			}
		}
	}
}

func TestRead(t *testing.T) {
	read := func(text string) ([]Mirror, error) {
		path := filepath.Join(t.TempDir(), "list")
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		return Read(path)
	}
	want := []Mirror{{"a:1", "http://a:1", 1000, true, ""}, {"b", "http://b", 1, false, ""}, {"c", "http://c", 1, false, Asia}, {"d", "http://d", 100, true, EU}}
	if got, err := read("\ufeff# fleet\r\n\r\n" + string(Format(want))); err != nil || !cmp.Equal(got, want) {
		t.Errorf("read %v, %v", got, err)
	}
	for _, line := range []string{"http://a", "a:1 100", "http://a fast", "http://a 100 rely", "http://a 100 50 relay mars", "http://a 100 70 leaf eu"} {
		if _, err := read("\n" + line); err == nil || !strings.Contains(err.Error(), "list:2:") {
			t.Errorf("%q: %v", line, err)
		}
	}
}
