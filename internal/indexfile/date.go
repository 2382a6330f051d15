package indexfile

import (
	"net/http"
	"net/mail"
	"strings"
	"time"
)

// ParseDate reads the value of a Release file's Date, in any form that apt does.
func ParseDate(value string) (time.Time, error) {
	value = strings.TrimSpace(value)
	if utc, military := strings.CutSuffix(value, " Z"); military {
		value = utc + " GMT"
	}
	if date, err := mail.ParseDate(value); err == nil {
		return date, nil
	}
	return http.ParseTime(value) // which has two older forms
}
