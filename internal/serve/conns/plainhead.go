package conns

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// plainFields are those that package managers and their proxies send, as they spell them. None changes how a request is framed.
var plainFields = []string{
	"Host", "User-Agent", "Accept", "Accept-Encoding", "Cache-Control", "Connection", "Range", "If-Range",
	"If-Modified-Since", "If-None-Match", "X-Forwarded-For", "X-Forwarded-Proto",
}

// parsePlainHead fills in r, whose Header must be empty, if head is a whole HTTP/1.1 GET with only [plainFields], each once.
// It refuses anything else, valid or not, and net/http then judges that. values has room for each field.
func parsePlainHead(head string, r *http.Request, values []string) bool {
	line, rest, _ := strings.Cut(head, "\r\n")
	target, isGet := strings.CutPrefix(line, "GET ")
	target, isVersion := strings.CutSuffix(target, " HTTP/1.1")
	if !isGet || !isVersion || !strings.HasPrefix(target, "/") || !isPrintable(target) || strings.Contains(target, " ") {
		return false
	}
	clear(values)
	for rest != "\r\n" {
		line, next, whole := strings.Cut(rest, "\r\n")
		name, value, _ := strings.Cut(line, ": ")
		i := slices.Index(plainFields, name)
		if !whole || i < 0 || values[i] != "" || value == "" || !isPrintable(value) || value[0] == ' ' || value[len(value)-1] == ' ' {
			return false
		}
		if name == "Connection" && !strings.EqualFold(value, "keep-alive") {
			return false
		}
		values[i], rest = value, next
		if name != "Host" {
			r.Header[name] = values[i : i+1 : i+1]
		}
	}
	address, err := url.ParseRequestURI(target)
	if err != nil || !isPlainHost(values[0]) {
		return false
	}
	r.Method, r.URL, r.RequestURI, r.Host = http.MethodGet, address, target, values[0]
	r.Proto, r.ProtoMajor, r.ProtoMinor, r.Body = "HTTP/1.1", 1, 1, http.NoBody
	return true
}

func isPrintable(text string) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}

func isPlainHost(host string) bool {
	return host != "" && strings.Trim(host, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-.:[]") == ""
}
