package testrepo

import (
	"net/http"
	"net/http/httptest"
)

// Alias returns the server at another address, so that a few stores can stand for a large fleet. It is only for [Repo.List].
func (s *Server) Alias() *Server {
	front := &httptest.Server{Listener: s.repo.listen(), Config: &http.Server{Handler: s.http.Config.Handler}}
	front.Start()
	s.repo.t.Cleanup(func() {
		front.CloseClientConnections()
		front.Close()
	})
	return &Server{URL: front.URL, board: s.board}
}
