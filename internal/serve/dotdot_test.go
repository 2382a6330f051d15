package serve

import "testing"

func TestAFolderThatASymlinkPassesThroughDatesItsFile(t *testing.T) {
	s := newSite(t)
	s.publish(files{"releases/1/disc": "", "releases/KEYS.txt": "old", "KEYS.txt": "new", "current": "-> releases/1", "KEYS": "-> current/../KEYS.txt"})
	s.publish(files{"current": deleted})
	s.publish(files{"current/disc": ""})
	s.wantBody(s.do("/v/1/KEYS"), 200, "old", "Last-Modified: "+date(1))
	s.wantBody(s.do("/v/3/KEYS", "If-Modified-Since: "+date(1)), 200, "new")
}
