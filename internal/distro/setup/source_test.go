package setup

import (
	"strings"
	"testing"
	"time"
)

// The end-to-end tests give their sources a long timeout, or pass with any.
func TestASourceGivesUpAfterThreeSecondsByDefault(t *testing.T) {
	if got := (Source{}).ReaderOptions().Timeout; got != 3*time.Second {
		t.Errorf("a hook waits %v", got)
	}
	if section := dnfSection(new(Request), dnfFiles{}); !strings.Contains(section, "\nslipway_flags=--timeout 3s\n") {
		t.Errorf("dnf 4 is given:\n%s", section)
	}
}
