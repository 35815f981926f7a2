# A stall is not a full link

A leader makes offers unless messages wait for room in its log. A large entry goes ahead to its own region. Late commits lengthen the pulse less readily.
