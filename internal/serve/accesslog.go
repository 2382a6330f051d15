package serve

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// openAccessLog opens the log, if there is to be one. It is only ever appended to,
// so logrotate's copytruncate can rotate it.
func (s *Server) openAccessLog() (closeLog func(), err error) {
	switch s.AccessLog {
	case "":
	case "-":
		s.accessLog = os.Stdout
	default:
		s.accessLog, err = os.OpenFile(s.AccessLog, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
		if err != nil {
			return nil, fail.As(fail.ErrUsage, "the access log: %w", err)
		}
		return func() { _ = s.accessLog.Close() }, nil // nothing is buffered
	}
	return func() {}, nil
}

// logAccess writes a line in the combined format of Apache and nginx.
func (s *Server) logAccess(w *reply, r *http.Request) {
	if s.accessLog == nil {
		return
	}
	_, err := fmt.Fprintf(s.accessLog, "%s - - [%s] \"%s %s %s\" %d %d \"%s\" \"%s\"\n",
		w.client, w.asked.Format("02/Jan/2006:15:04:05 -0700"), logField(r.Method), logField(r.RequestURI), r.Proto,
		w.status, w.bodyBytes, logField(r.Referer()), logField(r.UserAgent()))
	if err != nil {
		s.metrics.logFault.Do(func() { s.Logger.Warn("the access log can't be written", "err", err) })
	}
}

// logField escapes a client's text as nginx does, so that it stays one field.
func logField(text string) string {
	var field strings.Builder
	for _, b := range []byte(text) {
		if b < ' ' || b > '~' || b == '"' || b == '\\' {
			fmt.Fprintf(&field, `\x%02X`, b)
		} else {
			field.WriteByte(b)
		}
	}
	return cmp.Or(field.String(), "-")
}
