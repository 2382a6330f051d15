module delaylink

go 1.26
