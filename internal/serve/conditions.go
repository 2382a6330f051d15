package serve

import (
	"net/http"
	"strings"
	"time"
)

// conditional reports whether a request has preconditions.
func conditional(h http.Header) bool {
	return h["If-Modified-Since"] != nil || h["If-None-Match"] != nil || h["If-Match"] != nil || h["If-Unmodified-Since"] != nil
}

// weighConditions returns 412, 304 or 200 for a GET or HEAD, given the validators
// of the response that it would otherwise get (RFC 9110 §13.2.2). Either may be zero.
func weighConditions(request http.Header, etag string, modified time.Time) int {
	dated := !modified.IsZero()
	if tags := request["If-Match"]; tags != nil {
		if !anyTag(tags, func(tag string) bool { return tag == etag && !isWeak(tag) }) {
			return http.StatusPreconditionFailed
		}
	} else if since, ok := oneDate(request["If-Unmodified-Since"]); ok && dated && modified.After(since) {
		return http.StatusPreconditionFailed
	}
	if tags := request["If-None-Match"]; tags != nil {
		if anyTag(tags, func(tag string) bool { return weakened(tag) == weakened(etag) }) {
			return http.StatusNotModified
		}
	} else if since, ok := oneDate(request["If-Modified-Since"]); ok && dated && !modified.After(since) {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// anyTag reports whether a field is "*" or lists a tag that matches. It may
// split others' tags at a comma, since none of ours has one.
func anyTag(lines []string, matches func(tag string) bool) bool {
	field := strings.Join(lines, ",")
	for tag := range strings.SplitSeq(field, ",") {
		tag = strings.Trim(tag, " \t")
		if field == "*" || (strings.HasSuffix(tag, `"`) && matches(tag)) {
			return true
		}
	}
	return false
}

// oneDate reads a field that counts only if it is a single valid date.
func oneDate(lines []string) (time.Time, bool) {
	if len(lines) != 1 {
		return time.Time{}, false
	}
	date, err := http.ParseTime(lines[0])
	return date, err == nil
}

// weakened gives the ETag of a compressed file. It still names the content, but no
// longer these bytes, so nobody resumes from it.
func weakened(etag string) string { return "W/" + strings.TrimPrefix(etag, "W/") }

func isWeak(etag string) bool { return strings.HasPrefix(etag, "W/") }

// responseDate is the Date to send with a file. A burst of publishes stamps
// files ahead of the clock, and Last-Modified may not be later than Date. To
// lower it instead would let two versions share a time, and stock tools would
// then keep the older file.
func responseDate(now time.Time, stamp int64) time.Time {
	return time.Unix(max(now.Unix(), stamp), 0).UTC()
}
