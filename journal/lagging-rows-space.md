# Space for lagging rows
