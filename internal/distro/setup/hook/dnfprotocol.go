package hook

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
)

const dnfDefaultDownloads = 3

var errDnfRefused = errors.New("dnf refused a request")

// dnfProcess talks to the dnf 5 that started this program, in the JSON mode of libdnf5-actions(8).
type dnfProcess struct {
	requests *json.Encoder
	replies  *bufio.Reader
	// err is the first failure of any request. One that fails returns a zero value.
	err error
}

func newDnfProcess(in io.Reader, out io.Writer) *dnfProcess {
	return &dnfProcess{requests: json.NewEncoder(out), replies: bufio.NewReader(in)}
}

type dnfValues struct {
	Options   []struct{ Value string } `json:"keys_val"`
	Variables []struct{ Value string } `json:"actions_vars"`
}

func (d *dnfProcess) call(op, domain string, args map[string]string) (dnfValues, error) {
	if err := d.requests.Encode(map[string]any{"op": op, "domain": domain, "args": args}); err != nil {
		return dnfValues{}, err
	}
	line, err := d.replies.ReadString('\n')
	if err != nil {
		return dnfValues{}, err
	}
	// A refusal may not be valid JSON: dnf 5.4 doesn't escape the quotes in its message.
	if strings.Contains(line, `"status": "ERROR"`) {
		return dnfValues{}, fmt.Errorf("%w: %s", errDnfRefused, strings.TrimSpace(line))
	}
	var reply struct{ Return dnfValues }
	err = json.Unmarshal([]byte(line), &reply)
	return reply.Return, err
}

// takeFirst reports whether this is the first of our actions that dnf has run. Each source has one.
func (d *dnfProcess) takeFirst() bool {
	const variable = "slipway_ran"
	earlier, getErr := d.call("get", "actions_vars", map[string]string{"name": variable})
	_, setErr := d.call("set", "actions_vars", map[string]string{"name": variable, "value": "1"})
	d.err = cmp.Or(d.err, getErr, setErr)
	return len(earlier.Variables) == 0
}

// option returns the value of OPTION or REPOSITORY.OPTION, or "" if it has none.
func (d *dnfProcess) option(key string) string { return cmp.Or(d.options(key)...) }

// options returns the values of a key that may have a wildcard for the repository.
func (d *dnfProcess) options(key string) (texts []string) {
	values, err := d.call("get", "conf", map[string]string{"key": key})
	if !errors.Is(err, errDnfRefused) { // which is how dnf says that an option isn't set
		d.err = cmp.Or(d.err, err)
	}
	for _, option := range values.Options {
		texts = append(texts, option.Value)
	}
	return texts
}

// numbers returns the values that the repositories have for a limit on downloads. There is at least one.
func (d *dnfProcess) numbers(option string) (numbers []int) {
	for _, text := range d.options("*." + option) {
		if number, err := strconv.Atoi(text); err == nil {
			numbers = append(numbers, number)
		}
	}
	if len(numbers) == 0 {
		return []int{dnfDefaultDownloads}
	}
	return numbers
}

func (d *dnfProcess) setOption(key, value string) {
	_, err := d.call("set", "conf", map[string]string{"key": key, "value": value})
	d.err = cmp.Or(d.err, err)
}

func (d *dnfProcess) setVariable(name, value string) {
	_, err := d.call("set", "vars", map[string]string{"name": name, "value": value})
	d.err = cmp.Or(d.err, err)
}
