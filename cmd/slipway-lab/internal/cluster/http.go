package cluster

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
)

// Get returns the body of a successful GET. Headers are name and value in turn.
func Get(ctx context.Context, client *http.Client, url string, headers ...string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusNotFound {
		return body, fmt.Errorf("GET %s: %s: %w", url, response.Status, fs.ErrNotExist)
	}
	if err != nil {
		return body, err
	}
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusPartialContent {
		return body, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return body, nil
}

// Latest returns the newest version that the server at url holds whole.
func Latest(ctx context.Context, client *http.Client, url string) (uint64, error) {
	body, err := Get(ctx, client, url+"/latest")
	return ParseNumber(string(body), err)
}
