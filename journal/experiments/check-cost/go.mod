module checkcost

go 1.26
