package serve

// Routes returns the method of each route, by its path.
func Routes() map[string]string {
	all := map[string]string{}
	for _, rt := range (handlers{}).routes() {
		all[rt.path] = rt.method
	}
	return all
}
