module crowd

go 1.26.8
