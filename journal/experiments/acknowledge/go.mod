module acknowledge

go 1.25
