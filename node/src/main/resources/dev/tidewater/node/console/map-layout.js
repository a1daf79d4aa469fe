// Gives each tile and cell a box. Detail gives way as workers grow in number, so that all of them always fit.

const TILE_ASPECT = 1.35;
const CELL_ASPECT = 1.1;

/** Returns the height that the map needs. */
export function layOut(tiles, width) {
  const room = width < 700 ? 620 : 430;
  const height = tiles.length <= 4 && width >= 700 ? 280 : room + (tiles.length > 200 ? 90 : 0);
  const grid = gridFor(tiles.length, width, height, TILE_ASPECT);
  const gap = Math.max(2, Math.min(14, grid.height / 12));
  // Cells are of one size, so that the emptiness of a tile shows; but one crowded worker does not shrink all the others'.
  const counts = tiles.map((tile) => tile.cells.length).sort((a, b) => a - b);
  const usual = counts[Math.floor(counts.length * 0.9)];
  tiles.forEach((tile, index) => {
    tile.box = boxIn({ x: 0, y: 0, width, height }, grid, index, gap);
    tile.titleHeight = titleHeightFor(tile.box);
    layOutCells(tile, Math.max(usual, tile.cells.length));
  });
  return height;
}

function titleHeightFor({ width, height }) {
  if (width >= 170 && height >= 110) return 36;
  return width >= 40 && height >= 36 ? 16 : 0;
}

function layOutCells(tile, places) {
  const { x, y, width, height } = tile.box;
  const margin = Math.max(1.5, Math.min(10, height / 16));
  const top = tile.titleHeight || margin;
  const area = { x: x + margin, y: y + top, width: width - 2 * margin, height: height - top - margin };
  const grid = gridFor(places, area.width, area.height, CELL_ASPECT);
  const gap = Math.max(0.75, Math.min(6, grid.width / 10, grid.height / 10));
  tile.cells.forEach((cell, index) => {
    cell.box = boxIn(area, grid, index, gap);
  });
}

/** The grid of at least this many places in which a box of the given shape is largest. */
function gridFor(places, width, height, aspect) {
  let best = { size: -1 };
  for (let rows = 1; rows <= Math.max(1, places); rows++) {
    const columns = Math.max(1, Math.ceil(places / rows));
    const size = Math.min(width / columns / aspect, height / rows);
    if (size > best.size) best = { size, rows, columns, width: width / columns, height: height / rows };
  }
  return best;
}

function boxIn(area, { rows, columns }, index, gap) {
  const stepX = (area.width + gap) / columns;
  const stepY = (area.height + gap) / rows;
  return {
    x: area.x + (index % columns) * stepX,
    y: area.y + Math.floor(index / columns) * stepY,
    width: Math.max(0.5, stepX - gap),
    height: Math.max(0.5, stepY - gap),
  };
}
