module flatrecord

go 1.26
