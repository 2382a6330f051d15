package origin

import "testing"

// Check lends check to the tests outside the package.
var Check = check

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
