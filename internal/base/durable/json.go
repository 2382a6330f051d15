package durable

import (
	"encoding/json"
	"fmt"
	"os"
)

// WriteJSON is [WriteFile] for one JSON value, which holds no secret. The file is
// private if its disk allows that.
func WriteJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return replace(path, data, mode{perm: 0o600})
}

// ReadJSON reads what [WriteJSON] wrote.
func ReadJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}
