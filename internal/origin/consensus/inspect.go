package consensus

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/store/disk"
)

// ErrLogDamaged is a log with a record that can't be read.
var ErrLogDamaged = errors.New("a record of the log is torn or damaged")

// InspectLog replays the whole log of a stopped node on sm, and changes nothing. It returns the last index.
func InspectLog(dir string, sm StateMachine) (lastIndex uint64, err error) {
	data, err := os.ReadFile(filepath.Join(dir, "log"))
	if err != nil {
		return 0, err
	}
	contents, err := parseLog(data)
	if err != nil {
		return 0, err
	}
	if len(disk.TrimPadding(data[len(data)-contents.unread:])) > 0 {
		return 0, ErrLogDamaged
	}
	return contents.image.Position().LastIndex, contents.image.Replay(sm)
}
