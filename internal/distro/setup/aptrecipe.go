package setup

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// recipesList matches the line in which the script of 0.5.0's recipe for apt names the one list that it puts in place.
var recipesList = regexp.MustCompile(`(?m)^next=(/[^\s$]+\.next) # written before an update`)

// CheckAptRecipe refuses a list that 0.5.0's recipe for apt would never put in place, so that
// updates would succeed and bring nothing. apt runs only one copy of that recipe's script.
func CheckAptRecipe(ctx context.Context, list string) error {
	if !strings.HasSuffix(list, ".next") {
		return nil
	}
	// With no apt, or no such script, the machine doesn't have the recipe.
	method, _ := exec.CommandContext(ctx, "apt-config", "dump", "--format=%v", "Dir::Bin::Methods::mirror+file").Output()
	script, _ := os.ReadFile(string(method))
	other := recipesList.FindSubmatch(script)
	if other == nil || strings.Contains(string(script), list) {
		return nil
	}
	return fail.As(fail.ErrUsage, `apt would never use %s, since its one method, %s, serves %s; `+
		`delete these sources and their files in apt.conf.d, and run "slipway setup apt" for each`, list, method, other[1])
}
